# A repeat after a doubtful start restores everything (a-repeat-after-a-doubtful-start-restores-everything)

Found by a model tester. It is open.

**How it showed.** A processor blade crashed as `restore` started a service. The command failed, and asked for a repeat. That set a volume aside with its new writes, and ran a finished job again.

**Cause.** A doubtful start fails the command and also leaves the record. With no service left, the record counts as finished.

**Test.** `testing/regressions/backups/a-repeat-after-a-doubtful-start-restores-everything.py`.
