# Racks that a backup lacked got no policy (backup-21)

**Found** by a model, testing 0ef09670. A tenant had no quota there after a restore.

**Cause.** Only the saved racks were visited.

**Fix.** The others get the classes, users and quotas that they lack.

**Cost.** None.

**Tests.** The script.
