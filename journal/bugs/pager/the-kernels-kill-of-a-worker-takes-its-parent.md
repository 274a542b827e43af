# The kernel's kill of a worker takes its parent

Found by a model tester at 0ef09670. It is open, and no fix was tried.

When a memory cgroup's limit is below the cap and the kernel kills a paged worker, it can kill a second process within a millisecond. Natively only the worker goes.

The cause is not proven. Probably the pager's `UFFDIO_COPY` is the charge that fails, and holds the victim's memory, so that its exit frees nothing and the kernel chooses again.

Test: `the-kernels-kill-of-a-worker-takes-its-parent`, which is expected to fail.
