# An incomplete backup keeps a volume without its class (an-incomplete-backup-keeps-a-volume-without-its-class)

Found by a model tester.

**How it showed.** A volume was deleted and its class removed. The next backup was incomplete, and kept that volume. `restore` then failed for every tenant, with "there is no fate class named gold".

**Cause.** `keep_earlier` takes volumes from the earlier manifest, and not their classes.

**Fix.** Each volume that goes into a backup brings its class along. It costs nothing.

**Test.** `testing/regressions/backups/an-incomplete-backup-keeps-a-volume-without-its-class.py`.
