# Ended evictors use up a container's process ids

A model tester found this by comparing containerd's containers with and without Fatewire.

In a container whose pid 1 was `sleep`, `ps` listed a zombie `fatewire-evict` for each large process that had ended. Under a limit of 32 processes, fifty short programs
left no room for another `exec`. It showed in 3 of 3 runs, and not with plain runc.

Pid 1 adopts every evictor, and the tracer had one reaped only in a wait that pid 1 makes by itself. Many never make one, and natively need not.

**Fix.** An evictor's end already interrupts its reaper's threads, to discard the SIGCHLD. A thread that was asleep in a call now makes a `wait4` for the evictor before it goes back to that.
A call that the tracer resumes itself, such as an `epoll_wait` with a timeout, keeps its deadline.

**What is left.** A pid 1 that is never asleep at such a moment, or whose seccomp filter forbids `wait4`, keeps its zombies.

**Test.** `containers/ended-evictors-use-up-a-containers-process-ids.py`.
