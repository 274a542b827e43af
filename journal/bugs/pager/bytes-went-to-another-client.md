# Bytes went to another client (tracer-2, tracer-2b)

**Found** by a model tester, and fixed by a model. One thread was blocked writing to a client, another closed that descriptor, and the next connection got its number. After an ignored signal the rest went to the second client.

**Cause.** A remainder, like the kernel's own restart, looks up the number again. The interruption has already dropped the call's reference, so the first connection is closed before the tracer sees a stop.

**First attempt.** The samples of sleeping threads name the call and its file, and a call whose number refers to anything else fails with `EBADF`. That missed every close within 50 ms of a sample, and
the first client never got the rest (tracer-2b). It remains for closes that the tracer cannot see.

**Fix.** `close`, `dup2`, `dup3` and `close_range` are traced. If the descriptor can block and the process has other threads, the close waits while each thread's call is read from `/proc`. A thread in a call on that
descriptor is interrupted, duplicates it, finishes its call on the duplicate, and closes that. A running thread shows no call, so it is interrupted too.

**Rejected.** Reissuing the call with ignored signals blocked needs no duplicate, but a vectored call takes several remainders. Deferring the close does not work for `dup2`. A second filter for threaded
processes alone cannot be installed by one that has dropped root without `no_new_privs`. That was [solved later](../../decisions/a-tracer-that-stops-less.md).

**What is left.** Regular files have [a fix of their own](a-call-went-on-with-another-regular-file.md). Closes through an io_uring, or by
another process with `CLONE_FILES`, are noticed only by the samples (the script `trace-3`, which is expected to fail). Seeing those would take a stop at every `read` and `write`. A fork inherits the duplicate.

**Cost.** Each close is a stop, at [15 to 100 µs](../../measurements/the-cost-of-tracing.md). A loop that closes a million numbers takes tens of seconds.

**Tests.** The scripts `tracer-2`, `tracer-2b` and `tracer-2c`. Both scenes of `tracer-2` fail on f6873d2.

**Attempt at trace-3.** `io_uring_enter` was traced, and the process's other threads were sampled at its entry and its exit. The script passed. It was not kept: with eight idle threads on a loaded host, each such call took 974 µs instead of 0.3 µs.
It also cannot see a close that `IORING_SETUP_SQPOLL` submits. Forbidding `IORING_OP_CLOSE`, as is done for advice, would break every program that uses it.
