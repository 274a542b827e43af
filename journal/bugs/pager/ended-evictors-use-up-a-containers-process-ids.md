# Ended evictors use up a container's process ids

A model tester found this by comparing containerd's containers with and without Fatewire. It is open.

In a container whose pid 1 was `sleep`, `ps` listed a zombie `fatewire-evict` for each large process that had ended. Under a limit of 32 processes, fifty short programs
left no room for another `exec`. It showed in 3 of 3 runs, and not with plain runc.

Pid 1 adopts every evictor, and the tracer has one reaped only in a wait that pid 1 makes by itself. Many never make one, and natively need not.

**Test.** `containers/ended-evictors-use-up-a-containers-process-ids.py`.
