# A backup lacked a service that was moving or restarting (a-backup-beside-apply-lacks-the-service)

Found by a model tester, and fixed by a model.

**How it showed.** A backup that ran beside `apply` or a drain succeeded without that service.

**Cause.** `apply` removed the service. In a drain, it counted as over between its task's exit and the report of that.

**Fix.** `apply` no longer removes it, and a backup saves every restarting service that has not been given up.

**Test.** `testing/regressions/services/a-backup-beside-apply-lacks-the-service.py`, and `testing/regressions/services/a-backup-beside-a-drain-lacks-the-service.py`.
