# `down` stranded the tasks of a host with another release (upgrade-10)

Found by a model tester at 0ef09670, and fixed by a model.

**How it showed.** The new `down` stopped the majority under an older host's service, whose unsynced files were lost.

**Cause.** A processor blade that refused the protocol counted as having no task.

**Fix.** It counts as busy until `down` has stopped it. The error about mixed versions gives the safe order.

**Test.** `testing/regressions/services/down-strands-another-releases-tasks.py`.
