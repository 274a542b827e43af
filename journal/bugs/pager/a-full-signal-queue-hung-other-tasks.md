# A full signal queue hung other tasks

Ids: pager-3. Found by a model tester at 0ef09670.

One of root's tasks filled its queue of real-time signals, and another hung for good. The gate reports births and ends by such signals, and the kernel drops one silently, since it sends it from an interrupt.

A porter now lifts its own limit. That needs `CAP_SYS_RESOURCE`, which our machine lacks, so we could not try it. It also compares the signals that it has had with the tally's count, and ends its task with the cause if one is missing for 3 s. An idle porter now wakes every 5 s, where it was 10.
Without that capability, a full queue therefore still costs other tasks their lives. Notices in shared memory would mend that, and were not built.

Tests: pager-3, and for what is open `a-full-signal-queue-ends-other-tasks`.
