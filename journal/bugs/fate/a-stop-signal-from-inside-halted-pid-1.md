# A SIGSTOP from inside halted pid 1 (use-7)

Found by a model tester, and fixed by a model.

**How it showed.** `kill -STOP 0` in a container stopped its own script.

**Cause.** The kernel shields pid 1 only while it is untraced.

**Fix.** The tracer drops a SIGSTOP whose sender is in that namespace.

**Tests.** `containers/a-stop-signal-from-inside-halts-pid-1.py`.
