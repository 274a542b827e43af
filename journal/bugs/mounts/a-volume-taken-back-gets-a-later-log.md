# A volume that is taken back gets a later log

A model tester found this by reading. It is open.

A service had a mapped SQLite database in WAL mode. It was stopped, and its volume was deleted and cloned from a snapshot, as the manual says. The next reader got half a transaction
that the snapshot never had, with status 0. It showed in 3 of 3 runs.

`stop` had left the log beside PATH. The rack knew that, but keeps the record by region, and so forgot it with the volume. `Journals::admit` lets SQLite use a journal of which the rack has no record.
Refusing a place that another volume has would not be enough, since that volume no longer exists.

**Test.** `client/a-volume-taken-back-gets-a-later-log.py`.
