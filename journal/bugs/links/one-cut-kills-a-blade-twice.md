# One cut kills a blade twice (links-5)

Found by a model tester.

**How it shows.** A blade that only the standby can reach is declared dead twice for one cut.

**Cause.** The standby let any blade restart that an active switch had ever reached, though no takeover would follow.

**Fix.** That exception is gone, so the standby always asks whether a takeover would lose nothing. A scenario had demanded the second death, and now forbids it.

**Test.** `testing/regressions/links/one-cut-kills-a-blade-twice.py`.
