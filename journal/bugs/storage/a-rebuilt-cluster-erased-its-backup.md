# A rebuilt cluster erased its only backup (backup-6, cases-4)

**Found** by a model, testing 0ef09670. After the log was lost or had gone back, the next `backup` exited with 0 and erased volumes that the log did not know.

**Cause.** A cluster was known by its secret alone.

**Fix.** The manifest records each rack's era and progress. A log that does not follow on is refused, unless the rack's volumes came from that backup.
Names alone would not do: `apply` makes blank volumes of the same names.

**Cost.** A manifest of 0ef09670 has no such record, and is protected only if the rack has none of its volumes, or its history began later. The state keeps 4,096 more eras than the rows' eight: a guess
from those eight let a log that had gone back pass after nine cold starts.

**Tests.** Both scripts, `a-backup-erases-a-forgotten-volume-after-nine-cold-starts.py`, `a-repeated-restore-finishes-or-begins-anew.py`, and `tests/control_state/restores.rs`.
