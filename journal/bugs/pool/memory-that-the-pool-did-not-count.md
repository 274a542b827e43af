# The pool did not count a fixed cap's locked pages, or a dying process's (pool-11, pool-12)

Found by a model tester, and fixed by a model.

**How it showed.** Tasks had 314 MiB in a pool of 200 beside a fixed cap that locked memory, and 1,097 in 600 while a job of a low weight died.

**Cause.** A fixed cap reported nothing that lay outside it. And the gate reports a process's end before the kernel has freed its memory, which it does at the task's weight.

**Fix.** A fixed cap reports those pages once they are a sixteenth of it. A borrower holds an ended space's pages until its process and its evictor have gone. If `run` itself is killed, a task with limits keeps its seat until its warden has found its cgroups empty.

**Cost.** A large process's memory is lent again a few milliseconds later. A killed `run` without limits still loses its seat while its memory is being freed, at the usual weight.

**Tests.** `pool/no-loan-makes-way-for-a-fixed-caps-locked-pages.py` and `pool/a-dying-tasks-loan-is-granted-before-it-is-free.py`.
