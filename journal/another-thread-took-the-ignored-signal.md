# Another thread took the ignored signal (tracer-19, open)

**Found** by a model, while it tested [its fix for closes](bytes-went-to-another-client.md). Under ignored signals to the process, a blocking write was sometimes short. With two threads that make traced calls in a loop,
a third's `epoll_wait` failed with `EINTR` for about 400 of 1,000 signals, before that fix too.

**Cause.** The kernel wakes one thread for the signal. Any thread that leaves a ptrace stop checks for signals too, and may take it first. The woken thread then finds none, and returns early with no stop.
Tracing `close` adds stops, and so makes this likelier.

**Attempt.** Before it resumes a thread for whose process an ignored signal is pending, the tracer interrupts the threads that are awake. That replaced a wait of 2 ms at signal stops alone. It brought the count only to about 350,
since most signals arrive after the resume, while the thread is still waking.

**Why not more.** The kernel queues an ignored signal for any traced thread. Resuming with such signals blocked needs another stop to unblock them, which has the same window. Keeping them blocked would show in `sigprocmask` and
across exec. What remains is a stop at every call that can block.

**Cost.** One more `ptrace` call for each stop.

**Test.** The script `tracer-19`, which is expected to fail.
