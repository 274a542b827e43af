# A drain stopped a service that a quota kept down (library-6)

Found by a model tester at 0ef09670, and fixed by a model.

**How it showed.** After the quota of tasks was lowered, the moved service never started.

**Cause.** The check ignored that quota.

**Fix.** One controller command now checks the next start and marks the attempt as leaving: see [taking turns](../../decisions/services-take-turns.md).

**Test.** `testing/regressions/library/a-drain-stops-a-service-that-a-quota-keeps-down.py`.
