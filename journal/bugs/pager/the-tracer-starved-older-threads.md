# The tracer starved older threads (client-5)

**Found** by a model tester, and fixed by a model. While 32 workers opened and closed a file, their parent's own `close` never returned.

**Cause.** `waitpid(-1)` reports the tracer's own child first, and then the newest thread. The tracer resumed each thread before it asked again, so once it could not keep up, the older ones were never served.

**Fix.** When a turn ends with stops pending, the tracer starts a round in which it asks each thread by name. It asks at most four before it takes any other stop, so that thousands of idle threads do not hold up the busy ones.

**Rejected.** Collecting every pending stop first would reap processes long before their ends are handled, and other code asks the kernel whether a thread has ended or still exists.

**Cost.** Up to four more calls for each stop during a round. These are the rounds of `open` and `close` that 24 threads made in 2 s, from one run each of a debug build on four loaded cores:

| Idle threads | Slowest thread before | Slowest after | All before | All after |
| --- | --- | --- | --- | --- |
| 0 | 0 | 2,366 | 64,940 | 70,326 |
| 2,000 | 0 | 97 | 61,743 | 50,684 |

**A regression (client-5b),** found and fixed by a model developer. A signal that was sent to the program and then to `run` arrived twice in about half of the tries with 128 busy workers. Before it forwards a signal, the pager takes the pending stops to see whether the first process has its own copy, and that relied on the kernel reporting the first process first. The pager now asks it by name.

**What that left (eleventh-1),** found by a model tester and fixed by a model. If the two copies are sent at the same moment, the program may have yet to stop when it is asked. With 64 busy workers on four loaded cores, 2 to 16 of 80 such signals arrived twice in 11 runs of a debug build. It was 55 in one run before the pager asked by name, and 0 to 2 in six runs of a release build without rounds. The pager now asks once more, after it has served the other stops and just before it forwards. None of 80 then arrived twice in each of 24 runs of a debug build, 20 of them beside other racks on the same four cores.

The copies could still cross if the program took its own between that look and the forwarding. With workers that only used up the cores, 8 of 80 did. The pager now first looks whether the signal is pending, in which case
a second would have merged with it. That does not cover real-time signals or those of job control.

**Tests.** The scripts `client-5`, `client-5b` and `eleventh-1`.
