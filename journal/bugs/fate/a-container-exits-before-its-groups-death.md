# A container exits before its groups death

Found by a model tester. It is open.

**How it shows.** A container that exits with 0 just before its group's death is declared fails as a task, but its manager has seen the status 0.

**Cause.** Not established.

**Fix.** None was attempted.

**Test.** `testing/regressions/containers/a-container-exits-before-its-groups-death.py`, which is expected to fail.
