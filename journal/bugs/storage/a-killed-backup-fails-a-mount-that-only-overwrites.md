# A killed backup fails a mount that only overwrites

Found by a model tester. It is open.

**How it shows.** After a backup was killed, a mount that only overwrites its file fills the disk and fails.

**Cause.** Not established.

**Fix.** None was attempted.

**Test.** `testing/regressions/backups/a-killed-backup-fails-a-mount-that-only-overwrites.py`, which is expected to fail.
