# A quota kept a drain from moving a service (upgrade-5)

Found by a model tester at 0ef09670, and fixed by a model.

**How it showed.** The drain was refused, and blamed a missing user.

**Cause.** The running attempt was still charged, so its cap counted twice.

**Fix.** The check takes the leaving attempt's charge off.

**Test.** `testing/regressions/services/a-quota-keeps-a-drain-from-moving-a-service.py`.
