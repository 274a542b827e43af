# A cut-off disk was called slow

A model tester found it, and another model fixed it.

**How it showed.** Volumes moved off a storage blade that was cut off for 9 s under a patient class (fleet-3).

**Cause.** One unanswered request made every window slow.

**Fix.** A window does not count for groups with a copy on a blade whose heartbeats have stopped. Skipping all windows that are not calm was rejected, since a slow disk would then keep its copies throughout any rebuild.

**Test.** `fleet/a-cut-off-disk-is-called-slow`.
