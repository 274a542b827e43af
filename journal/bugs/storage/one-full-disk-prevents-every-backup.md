# One full disk prevents every backup (backup-15)

Found by a model tester. It is open.

**How it shows.** One tenant fills one disk, and no backup of any volume can be made.

**Cause.** By reading at 0ef09670: `core/switch/src/group/cut.rs:58`, `backup/save.rs:98`

**Fix.** None was attempted.

**Test.** `testing/regressions/backups/one-full-disk-prevents-every-backup.py`, which is expected to fail.
