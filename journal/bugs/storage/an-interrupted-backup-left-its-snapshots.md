# An interrupted backup left its snapshots

Id: backup-24 and backup-13 at 0ef09670. A model tester found it, and a model fixed it.

**How it showed.** After Ctrl-C, a mount that only overwrote its file filled the disk and failed, and a dead blade's copies were not rebuilt.

**Cause.** The backup's snapshots stayed until the next backup into that folder.

**Fix.** At SIGINT or SIGTERM the command stops copying, deletes them and fails.

**Left.** They still take that room while the backup runs, and after it was killed. They would have to give way, and so fail the backup.

**Test.** The script of backup-24. That of backup-13 now kills the backup, and is still expected to fail.
