# Records outlived their threads

Ids: pager-12, pager-13, gate-1, gate-8, pager-5. Found by a model tester at 0ef09670.

A process with a reused id read stale pages, got `ENOSYS` or wrote its data twice. So did the later threads of a process whose first had called `pthread_exit`, and an exec after that call was killed.

Errands and deputies were dropped only when the porter reported an end, and ptrace reports that of a borrowed thread. A deputy was sought in `/proc`, which no longer lists a known thread whose end has yet to be read.
An exec under the id of a first thread whose record had gone passed for an orphan's first stop.

Each thread's record now names its process, and the table of deputies is gone. The one place that handles an end drops the errand and chooses a deputy from the records. A new thread that finds no host becomes the deputy.
An exec is handled before orphans are.

Tests: the scripts with those ids.
