# A long variable still restarted an unchanged service (left by the fix of upgrade-1)

Found by a model tester who read the fix, and fixed by a model before any release.

**How it showed.** With other credentials and a variable of 2 KiB, `apply` restarted the service.

**Cause.** The question passed a tenant's limit of 1 KiB, and its failure counted as a difference.

**Fix.** It carries a digest, and a failure to ask fails the command.

**Test.** `testing/regressions/services/an-unchanged-file-with-a-long-variable-restarts-its-service.py`.
