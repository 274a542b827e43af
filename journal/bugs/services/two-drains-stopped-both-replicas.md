# Two drains stopped both replicas (upgrade-2)

Found by a model tester at 0ef09670, and fixed by a model.

**How it showed.** Two drains at once, or one beside a hung or crashed replica, stopped the last ready replica, and exited with 0.

**Cause.** The command checked each service once and stopped one afterwards. A check of readiness never ran again after its first pass.

**Fix.** One controller command now checks the next start and marks the attempt as leaving: see [taking turns](../../decisions/services-take-turns.md). A drain has the other services pass their checks anew.

**Cost.** A move takes up to 250 ms longer, and the check's thread wakes four times a second.

**Test.** `testing/regressions/services/two-drains-stop-both-replicas.py`.
