# A lock outlives its process (use-10)

Found by a model tester. It is open.

**How it shows.** Under plain `run`, a child's `flock` on a file that it had mapped is still held after `wait` has returned, in 1 to 3% of exits and for up to 11 ms.

**Cause.** By reading at 0ef09670: Not proven. `access/pager/src/trace/helpers/dismissal.rs:28` waits for the evictor, but not for the pager's own calls on that address space. It showed only with eviction: never in 1,366 exits under a cap that fits, or in 659 native ones.

**Fix.** None was attempted. The pager's threads would have to count their calls on a space, which are fills and reads of `pagemap`, `mem` and `smaps`, and the exit would refuse new ones and wait for the rest.
A JVM's warning about its `hsperfdata` file [is not this bug](../../checks/a-jvms-warning-is-its-own-race.md).

**Test.** `testing/regressions/containers/a-lock-outlives-its-process.py`, which is expected to fail.
