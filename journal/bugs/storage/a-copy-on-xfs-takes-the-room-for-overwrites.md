# A copy on xfs takes the room for overwrites (outside-12)

Found by a model tester. It is open.

**How it shows.** After the manual's `cp -a` on XFS, overwrites on a nearly full disk make both storage blades exit.

**Cause.** By reading at 0ef09670: `host/disk/src/medium.rs:402`

**Fix.** None was attempted.

**Test.** `testing/regressions/outside/a-copy-on-xfs-takes-the-room-for-overwrites.py`, which is expected to fail.
