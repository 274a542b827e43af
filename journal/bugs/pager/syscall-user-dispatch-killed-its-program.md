# Syscall user dispatch killed its program

Ids: pager-10. Found by a model tester at 0ef09670.

A program with syscall user dispatch died of SIGSYS when it grew, because the stub's calls were dispatched while all signals were blocked.

The tracer now turns dispatch off while a thread runs the stub. It costs one request for each run.

Test: pager-10.
