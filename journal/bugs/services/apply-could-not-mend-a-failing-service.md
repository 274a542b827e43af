# `apply` could not mend a failing service beside its port's namesake (a regression from the fix of library-1)

Found by a model tester who read the fix, and fixed by a model before any release.

**How it showed.** It refused to replace a service that was crashing in a loop, since its port was taken.

**Cause.** The refusal spared only the host of a running task, and there was none.

**Fix.** A service that is not running has nothing to lose, and is replaced.

**Test.** `testing/regressions/services/apply-cannot-mend-a-failing-service-beside-its-ports-namesake.py`.
