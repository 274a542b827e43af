# A finished service ran again beside its port's namesake (a regression from the fix of library-1)

Found by a model tester who read the fix, and fixed by a model before any release.

**How it showed.** A restarted service that exited with 0 ran again and again, if another on its host declared the same port.

**Cause.** Any end beside such a rival counted as failed.

**Fix.** Only an exit with an error does.

**Test.** `testing/regressions/services/a-finished-service-runs-again-beside-its-ports-namesake.py`.
