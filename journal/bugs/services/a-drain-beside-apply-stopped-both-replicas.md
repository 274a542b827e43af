# A drain beside `apply` stopped both replicas (library-12)

Found by a model tester at 0ef09670, and fixed by a model.

**How it showed.** Neither replica served for 1.8 s.

**Cause.** `apply` removed its service, so the drain did not wait for it.

**Fix.** One controller command now checks the next start and marks the attempt as leaving: see [taking turns](../../decisions/services-take-turns.md).

**Test.** `testing/regressions/library/a-drain-beside-apply-stops-both-replicas.py`.
