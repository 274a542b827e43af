# `apply` stopped a service that it could not start (upgrade-3)

Found by a model tester at 0ef09670, and fixed by a model.

**How it showed.** A cap above every blade or the quota, or a volume of 64 bytes, passed `--dry-run`, and the real run removed the service.

**Cause.** Nothing looked at the new launch before the old one was removed.

**Fix.** The file's check refuses what can never fit. One controller command now checks the next start and marks the attempt as leaving: see [taking turns](../../decisions/services-take-turns.md). `--dry-run` does not foresee a cap that fits only an emptier rack; the real run refuses it, and the service runs on.

**Test.** `testing/regressions/services/apply-stops-a-service-that-it-cannot-start.py`.
