# Ended jobs bar a handover (upgrade-7)

Found by a model tester, and fixed by a model.

**How it shows.** After 1,000 short jobs that mapped a volume have ended, a blade with one task and 4,096 descriptors refuses `restart`: "its limit on open files is too low".

**Cause.** By reading at 0ef09670: `core/processor/src/volumes.rs:14` keeps each tenant's last 256 ended mappings, flushed or not, and with them their control pages. They use up the tasks' share of files (`host/node/src/processor/shared_files.rs:55`). By that count, 20,000 descriptors take 20 tenants.

**Fix.** When a new control page or file of watermarks would not be kept, the blade first drops ended mappings, each time the oldest of the tenant that has most. A mapping that is left out counts as
having lost writes, so that can only fail a task needlessly, and only if the volume was not flushed since and its copies crash with the switch. Each tenant keeps its last eight, so that no neighbour can push them all out.
So at 4,096 descriptors it now takes about 120 such tenants to bar a handover, in place of four.

Copying an ended mapping's watermarks to the heap would free its file too. It was rejected, since a port does not check for an unmap before it delivers an answer, and a copy could miss that answer's watermark.

**Tests.** `services/ended-jobs-bar-a-handover.py`, and a unit test in `volumes.rs`.
