# A failed program renames on a mount

Found by a model tester. It is open.

**How it shows.** In its `grace`, a failed program that has opened nothing on a `volume mount` can still rename, remove, truncate or create a file there by its path.

**Cause.** Not established.

**Fix.** None was attempted.

**Test.** `testing/regressions/deaths/a-failed-program-renames-on-a-mount.py`, which is expected to fail.
