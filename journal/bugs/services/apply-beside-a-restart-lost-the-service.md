# `apply` beside a handover lost the service (library-13)

Found by a model tester at 0ef09670, and fixed by a model.

**How it showed.** The service was removed, the command failed, and `status` said `healthy`.

**Cause.** A broken link ended the command between the removal and the new start. Or that start met a drained blade, and a first attempt is not repeated.

**Fix.** One controller command now checks the next start and marks the attempt as leaving: see [taking turns](../../decisions/services-take-turns.md). A successor counts as a restart, so a start that fails is repeated.

**Test.** `testing/regressions/library/apply-beside-a-restart-loses-the-service.py`.
