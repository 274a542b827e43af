# A seal trusted the log's record of SQLite's journals

Id recover-1 at 27a980e6. A model tester found it.

Only the log says where a mapped database has its journal. After a forced recovery had forgotten that, backups, clones and other folders got the
database without it, so commits were missing or half a transaction showed.

A seal now records every writable volume's journal as being in an unknown place. The controller cannot tell which volumes are databases, so those who can
read them do: `backup` and `volume clone` look for SQLite's header, and a mounted volume is none. A task that finds a journal or a log beside its path
claims the place.

We thought of a record on each processor blade's disk, which would survive the log. But that blade may be the one that is gone, so the doubt would still be needed.

The cost: after an accepted loss, a database that was closed cleanly has no journal to find, so its user must `touch PATH-journal` once.
A stale empty journal in a folder that the database has left would pass for that mark.

The scripts are `recover/a-forced-recovery-forgets-a-databases-journal` and `a-seal-doubts-the-journals-of-databases-only`.
