# An incomplete backup keeps a volume without its class (an-incomplete-backup-keeps-a-volume-without-its-class)

Found by a model tester. It is open.

**How it showed.** A volume was deleted and its class removed. The next backup was incomplete, and kept that volume. `restore` then failed for every tenant, with "there is no fate class named gold".

**Cause.** `keep_earlier` takes volumes from the earlier manifest, and not their classes.

**Test.** `testing/regressions/backups/an-incomplete-backup-keeps-a-volume-without-its-class.py`.
