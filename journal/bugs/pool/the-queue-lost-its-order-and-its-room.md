# The queue lost its order and its room (pool-5, pool-6)

Found by a model tester, and fixed by a model.

**How it showed.** `exec fatewire run --queue` went first, and under a blade's cgroup all jobs started at once.

**Cause.** Jobs were sorted by the start of their process, and saw only the host's total.

**Fix.** They are sorted by their first round in the pool, and need room in every group that they are in. The time shares a word with the bell's number, which earlier releases read modulo their count.

**What failed.** On busy cores the second job still went first once, probably because the first had yet to say that it queues. A new task now keeps its place until it has, for up to 10 s.
That left one failure in 21. A pager's first demand also gave its floor as its maximum, so for a moment a job that had left the queue counted for only that.

**Cost.** A tenant's queue waits for the start of any earlier task's pager.

**Tests.** `pool/a-job-from-an-older-process-jumps-the-queue.py`, `pool/the-queue-ignores-the-blades-cgroup.py`, and the tests in `queue.rs`.
