# Two runs of `apply` stopped both replicas (left by the fix of upgrade-2)

Found by a model tester who read the fix, and fixed by a model before any release.

**How it showed.** The second stopped one replica while the other, which the first had restarted, was not ready.

**Cause.** `apply` waited only for services that a drain had moved.

**Fix.** It also waits for those that were replaced.

**Cost.** A restarted service that never gets ready delays each later restart of another by its `ready_timeout`.

**Test.** `testing/regressions/services/two-applies-stop-both-replicas.py`.
