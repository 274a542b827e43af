# An interrupted restore bars growth after down and up

Found by a model tester. It is open.

**How it shows.** After an interrupted restore, `down`, `up` and a repeat, older volumes cannot grow until a prune.

**Cause.** Not established.

**Fix.** None was attempted.

**Test.** `testing/regressions/backups/an-interrupted-restore-bars-growth-after-down-and-up.py`, which is expected to fail.
