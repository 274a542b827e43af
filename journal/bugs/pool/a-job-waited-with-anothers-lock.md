# A job waited for its turn while others waited for it (report-14, pool-13)

Found by a model tester, and fixed by a model.

**How it showed.** A server waited 19 s for a lock, and two jobs joined by FIFOs ran 16 times slower than under fixed caps.

**Cause.** Only a socket kept a task from yielding.

**Fix.** So do a lock and a pipe from outside, which are looked for again while it waits. And a task yields only after 0.3 s of work without a sleep, which covers partners of any other kind unless they answer at once.
The server then waited 2.4 s, and the pair did 841 rounds against 489 under fixed caps.
Sparing only locks with waiters would take `/proc/locks`, which stops all of the host's locking, and misses those that poll. Removing turns would take the model's slowdown from 1.44 to 2.24.

**What failed.** Standard streams were first exempt, since nearly every job has them. A pair joined by those did 67 rounds against 445: its partner answers at once, so a job that thrashes never sleeps. A piped input now counts while its process reads.
When that finding lasted 1 s, one run of five on an overloaded machine still did only 54 rounds against 267. It now lasts 5 s. That cause is a guess, and `MODE=streams` has had too few runs to join the suite.

**Cost.** A job that holds a lock for its whole life, as on a database's file, thrashes when it is outbid. The benchmark's crowds were not timed again.

**Tests.** `report/a-job-waits-for-its-turn-with-a-servers-lock.py`, `pool/jobs-that-need-each-other-crawl-in-turns.py`, and a test in `clients.rs`.
