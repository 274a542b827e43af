# A forgotten restore serves old data (cases-3)

Found by a model tester. It is open.

**How it shows.** After the log has forgotten a `restore`, the `healthy` volume gives its earlier data in place of flushed writes.

**Cause.** By reading at 0ef09670: Nothing outside the log records the renaming.

**Fix.** None was attempted.

**Test.** `testing/regressions/backups/a-forgotten-restore-serves-old-data.py`, which is expected to fail.
