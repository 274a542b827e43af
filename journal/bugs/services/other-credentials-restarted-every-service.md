# `apply` with other credentials restarted every service (upgrade-1)

Found by a model tester at 0ef09670, and fixed by a model.

**How it showed.** An unchanged file restarted its services after the operator and the tenant took turns, or after a revocation.

**Cause.** The fingerprint is keyed with the caller's token.

**Fix.** If the fingerprints differ and all else is alike, the processor blade opens the sealed variables and compares them. A new key for the fingerprint would have restarted every service once.

**Test.** `testing/regressions/services/an-unchanged-file-restarts-every-service.py`.
