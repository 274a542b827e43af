# A backup erased one that it could not read (backup-5)

**Found** by a model, testing 0ef09670. One failed read of the manifest let another cluster's backup replace it.

**Cause.** Any error passed for an empty folder.

**Fix.** Only a missing manifest does.

**Cost.** A damaged manifest must be deleted by hand.

**Tests.** The script, and `a-damaged-backup-is-refused.py`.
