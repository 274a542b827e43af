# The cost of tracing

## The problem

The tracer costs a program two things: time in each memory call, and its one ptrace slot, which gdb wants.

## Memory calls

An `mmap` and `munmap` of 64 KiB took 60 to 140 µs under `run` on a busy machine, and 4 to 5 natively. That is three sleeps
of the calling thread: at entry, at exit, and for the unmapping's event. We had rejected seccomp notification because a signal
makes it fail with `EINTR`. That reason was wrong: the tracer sees every signal first and could restart the call. So we
measured the ways of intercepting in a C prototype, which does nothing else, and has no event at `munmap`. These are
three runs on a busy machine.

| Interception | µs for the pair | What it can do |
| --- | --- | --- |
| None | 4, 11, 20 | Register late, by polling |
| Notification with synchronous wake-ups | 10, 12, 13 | Count bytes, and register late |
| Notification | 13, 13, 25 | The same |
| ptrace, at entry only | 15, 25, 27 | The same, or hand out memory that was mapped ahead |
| Notification, and an interrupt to see the result | 22, 42, 47 | Register at once |
| ptrace, at entry and exit | 19, 21, 30 | Register at once. This is what ships. |

Whatever registers at once costs what we pay now. The cheap rows never learn the address, so they must find new mappings
in `/proc/PID/maps` and adopt their pages while other threads unmap and replace them. With no interception the cap is
also soft: 15 MiB escaped in 10 ms. And a process can have only one notification listener, which some container managers
have taken. Mapping ahead leaves memory where the program believes there is none.

Then we counted what there is to gain, with `perf stat` on native runs of the benchmark's jobs:

| Job | Seconds | `mmap`, `brk` and `mremap` | `munmap` and `madvise` | At 60 and 30 µs, as a share of its processor time |
| --- | --- | --- | --- | --- |
| g++ | 7.5 | 6,156 | 73 | 1.3% |
| rustc | 4.4 | 946 | 982 | 0.6% |
| Redis | 5.5 | 127 | 9 | 0.2% |
| DuckDB | 3.2 | 629 | 706 | 1.1% |
| JVM | 1.4 | 1,459 | 56 | 1.8% |
| Go | 1.3 | 316 | 9 | 0.4% |
| SQLite | 5.9 | 1,883 | 5 | 2.1% |
| CPython | 0.8 | 594 | 468 | 6.3% |

The last column is an estimate, and a high one, since mappings of files are counted and mostly not stopped. We had
guessed that the stops were why Redis and DuckDB ran at 1.28 and 1.63 times native with everything local. They are
far too few. So we kept ptrace, and built none of the cheaper rows into the pager.

What does suffer is a script of many tiny programs: starting one took 3.5 ms, against 0.8. Leaving a process unattached
until it grows would save most of that. But by then it may have filled its descriptors or forbidden inspection, and
attaching would fail where today it cannot.

## gdb

| Option | Why not |
| --- | --- |
| Detach while gdb attaches | With no tracer, each filtered call fails with `ENOSYS`, and nothing could freeze the task |
| Serve gdb's protocol in the tracer | Reading a remote page waits, and the tracer must never wait |
| Serve it in a process of its own, which asks the tracer only to stop, step and lend registers | Chosen |

That process reads memory with `process_vm_readv`, which faults pages in like any access. It proves its right by passing
the tracer a writable descriptor of `/proc/PID/mem`, so the kernel's own rules for ptrace decide, Yama's included.

A thread can meet a breakpoint and be stopped before its SIGTRAP is delivered. If gdb then left, the program would die of
it. Such a thread is let on to its signal, and put back on the instruction. The test has three threads race for one
breakpoint 200 times and then detaches.
