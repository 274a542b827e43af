# A fork by clone3 lost writes to shared memory (shmem-1, probably K1)

**Found** by a model tester. The child of a `clone3` read into paged shared memory with `O_DIRECT`, or wrote to it with `process_vm_writev`. The call
succeeded, and up to 106 of its 256 pages kept their old contents.

**Cause.** A fork pauses eviction of shared memory, since an eviction that is under way has not write-protected the child. For `clone3` the tracer then let go of the
page that holds the arguments, and that dropped every guard of the thread, the pause included. The child could pin a page between the check for pins and the hole.

**Fix.** Letting go of kept pages drops only the guards on single pages. A pause lasts until the call ends. A `clone3` waits for evictions as `clone` does.

**Test.** The script `clone3-lost-write`.
