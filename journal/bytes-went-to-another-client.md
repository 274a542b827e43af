# Bytes went to another client (tracer-2, partly fixed)

**Found** by a model tester. One thread was blocked writing to a client, another closed that descriptor, and the next connection got its number. After an ignored signal the rest went to the second client.

**Cause.** A remainder, like the kernel's own restart, looks up the number again. The interruption has already dropped the call's reference, so the first connection is closed before the tracer sees a stop.

**Fix.** The samples of sleeping threads name the call and its file, and a resumed call remembers its file. If the number refers to anything else, the call is not resumed. It fails with `EBADF`, or ends as after a
signal if the sample may have been of an earlier call.

**What is left.** The first client does not get the rest (tracer-2b, expected to fail). A close before the first sample, which is within 50 ms of the sleep, is not seen. For calls other than the `read` and `write` families, neither is one before the last sleep or [after the last sample](open-descriptors-counted-as-closed.md).

**Why not more.** Only the `close` itself could save the file. Every `close`, `dup2` and `close_range` of every process would stop, at [15 to 100 µs](the-cost-of-tracing.md) each, and a loop that closes a million
descriptors would take most of a minute. Each close of a blocking socket would also have to read every thread's current call, which a server with a thread for each connection cannot afford. Holding a copy from the first sample instead would keep every closed socket open until the next sample. None of this was built.

**Cost.** A sample of a newly sleeping thread reads two more files in `/proc`.

**Test.** The script `tracer-2-bytes-go-to-another-client`.
