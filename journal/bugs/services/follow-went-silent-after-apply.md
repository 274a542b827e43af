# `logs --follow` went silent after `apply` (upgrade-9)

Found by a model tester at 0ef09670, and fixed by a model.

**How it showed.** It printed nothing of the restarted service.

**Cause.** It picked the service's id once.

**Fix.** It follows the newest service of that name.

**Test.** `testing/regressions/services/follow-goes-silent-after-apply.py`.
