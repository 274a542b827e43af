# A page past the private region's end timed out (library-10)

Found by a model tester, and fixed by a model.

**How it showed.** A pipelined request for it gave `TimedOut` after 30 s.

**Cause.** The port had no bound for a region that can grow, and the switch waited for the growth.

**Fix.** The task's ports share the size of its last growth, and refuse what passes that.

**Tests.** `library/a-page-past-the-private-end-waits-30-s.py`.
