# A volume could not pass to an earlier service (upgrade-4)

Found by a model tester at 0ef09670, and fixed by a model.

**How it showed.** `apply` stopped the earlier service and could not start it.

**Cause.** The later service still mounted the volume.

**Fix.** The service that gives a volume up is matched first. If two exchange volumes, one is stopped.

**Test.** `testing/regressions/services/a-volume-cannot-pass-to-an-earlier-service.py`.
