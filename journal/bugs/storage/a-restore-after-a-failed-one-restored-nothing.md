# A restore after a failed one restored nothing (backup-2, 19)

**Found** by a model, testing 0ef09670. Once a service had failed to start, a later restore skipped every volume and reported success. That service also kept later racks from being restored.

**Cause.** The marker stayed for good, and each rack was finished before the next began.

**Fix.** Services start after all racks' volumes. The log records the ones that are missing, and the record counts only until they run, or someone detaches or stops them.
A repeat starts only those, since a job that had finished would run twice, and `backup` leaves the folder alone meanwhile.
It names each volume that it leaves. Restoring everything at each repeat was rejected: it would set aside what tenants had written meanwhile.

**Cost.** While a service cannot start, a volume is restored again only after it has been deleted.

**Tests.** Both scripts, `a-repeated-restore-runs-a-finished-job-again.py`, `a-backup-after-half-a-restore-drops-a-service.py` and `a-repeated-restore-finishes-or-begins-anew.py`.
