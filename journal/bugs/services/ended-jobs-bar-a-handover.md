# Ended jobs bar a handover (upgrade-7)

Found by a model tester. It is open.

**How it shows.** After 1,000 short jobs that mapped a volume have ended, a blade with one task and 4,096 descriptors refuses `restart`: "its limit on open files is too low".

**Cause.** By reading at 0ef09670: `core/processor/src/volumes.rs:14` keeps each tenant's last 256 ended mappings, flushed or not, and with them their control pages. They use up the tasks' share of files (`host/node/src/processor/shared_files.rs:55`). By that count, 20,000 descriptors take 20 tenants.

**Fix.** None was attempted.

**Test.** `testing/regressions/services/ended-jobs-bar-a-handover.py`, which is expected to fail.
