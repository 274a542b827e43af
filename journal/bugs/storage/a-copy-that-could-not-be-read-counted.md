# A copy that could not be read counted as one (record-1, disk-3, disk-6)

**Found** by model testers. A disk-memory blade stayed live after a failed writeback, `scrub` counted repairs that no read could find, and it passed though a blade died of it.

**Cause.** The writeback's error waited for the next write. Repairs were counted when they were queued, and a disk-memory blade's scrub read the kernel's cache.

**Fix.** Each lane asks its store for a failure four times a second. Every repair is read back, and pages that a copy lacks are tried again and shown in `status`. A disk-memory blade writes a
repair to other slots until it can read it, and stops after a second. `scrub` fails if a blade with copies dies meanwhile. Reading the code also showed that a write which was still under way
at the periodic sync was never synced, so writes are now counted when they return.

**Cost.** A disk-memory blade whose repair does not take holds its lane for up to a second.

**Tests.** The scripts, and `a_repair_that_does_not_take_is_reported_until_it_has_been_read_back`.
