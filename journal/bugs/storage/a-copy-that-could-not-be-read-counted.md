# A copy that could not be read counted as one (record-1, disk-3, disk-6)

**Found** by model testers. A disk-memory blade stayed live after a failed writeback, `scrub` counted repairs that no read could find, and it passed though a blade died of it.

**Cause.** The writeback's error waited for the next write. Repairs were counted when they were queued, and a disk-memory blade's scrub read the kernel's cache.

**Fix.** Each lane asks its store for a failure four times a second. Every repair is read back, and pages that a copy lacks are tried again and shown in `status`. A disk-memory blade keeps a
repair in memory if it cannot read it back. `scrub` fails if a blade with copies dies meanwhile. Reading the code also showed that a write which was still under way
at the periodic sync was never synced, so writes are now counted when they return.

**Wrong first.** That blade first stopped if a repair did not take within a second. A tester showed that this lost the pages which only it had, during a read error that would have passed.

**Cost.** Up to 256 MiB of memory. Below that, a disk that reads nothing keeps its blade, and pages written since the last scrub are not known to be bad.

**Tests.** The scripts, and `a_repair_that_does_not_take_is_reported_until_it_has_been_read_back`.
