# A program that was older than a rack missed its mount (fate-4)

Found by a model tester, and fixed by a model.

**How it showed.** A program started while there was one rack, and later used a second rack's mount. It never failed with that.

**Cause.** `run` listened for mounts only if it had maps, was a service, or had seen several racks at its start.

**Fix.** It always listens. The socket's name has the pid namespace in it, since a model tester showed that two `run`s with one id then collided.

**Tests.** `deaths/a-program-older-than-a-rack-outlives-its-mount.py`, `deaths/a-run-in-a-pid-namespace-loses-its-grace.py`.
