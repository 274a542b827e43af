# Signals stall a thread that faults inside a system call

Bugs outside-2 and K17. CI hung now and then in `run_signals::only_a_handled_signal_ends_a_blocking_call`, and a model tester traced that to this.

**How it showed.** Sixteen threads read a file into remote pages, and each got 100 handled signals a second. That took over 25 s, against 0.6 s without signals, and the pager's memory grew by 1 MiB a second.

**Cause.** With a signal pending, the kernel does not let a thread sleep in a fault that it takes in kernel mode. The thread spins, and sends its fault again and again.

- A server read 64 messages a turn and served 32, so its queue grew without end.
- A repeat for a page that was being fetched reached read-ahead, which took it for a stream's progress and fetched more.
- A server filled one run of pages between two slow reads of the userfaultfd.

**Fix.** `FaultQueue` keeps one entry for a fault and its repeats, and so does the tracer's queue of requests. A fault on a page that is already awaited is not planned. After reading faults, a server fills all that is ready.
The tester had tried dropping queued duplicates alone: that ended the hang, and left over 20 s.

**Cost.** Two operations on a hash set for each fault that sleeps. The signalled threads still spin until they are served, so the script takes 3 to 5 s on a loaded machine, against 1.5 s without signals.

**Still open.** The fix was only tried on a loaded machine. On 32 idle cores, a release build took 14 s and 19 s, and twice passed the script's limit of 20 s.
So the stall remains. A guess, untested: with a core each, the threads repeat their faults faster than the server can read them.

**Test.** The regression script outside-2, which is expected to fail. Its limit and workload are unchanged.
