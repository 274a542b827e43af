# Commands denied what exists while no replica had caught up (commands-deny-what-exists)

Found by a model tester, and fixed by a model.

**How it showed.** After a power cut, `move`, `what-if`, `logs` and `scrub` said that a region, a part or a switch did not exist.

**Cause.** They took the empty, stale status for true.

**Fix.** They fail with the reason why the status is stale.

**Test.** `testing/regressions/operator/commands-deny-what-exists-while-no-replica-has-caught-up.py`.
