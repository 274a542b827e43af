# A lock outlives its process (use-10)

Found by a model tester.

**How it shows.** Under plain `run`, a child's `flock` on a file that it had mapped was still held after `wait` had returned, in 1 to 3% of exits and for up to 11 ms.

**Cause.** An exit waited for the evictor, but not for the pager's own calls on that address space, each of which holds its mappings. It showed only with eviction: never in 1,366 exits under a cap that fits, or in 659 native ones.

**Fix.** `Reach` counts those calls: fills, and reads of `pagemap`, `mem` and `smaps`. When the last thread leaves, no more may begin, and it waits for the rest. If an untraced process is killed, its parent's `wait` is held instead.
A refused fill counts as one to try later, so that a thread which is about to be killed finds nothing changed. The calls on paged shared memory are not counted.

**Cost.** Two atomic operations for each such call.

A JVM's warning about its `hsperfdata` file [is not this bug](../../checks/a-jvms-warning-is-its-own-race.md).

**Test.** `testing/regressions/containers/a-lock-outlives-its-process.py`, both ways, and a unit test of the count.
