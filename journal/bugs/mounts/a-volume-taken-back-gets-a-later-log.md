# A volume that is taken back gets a later log

A model tester found this by reading.

A service had a mapped SQLite database in WAL mode. It was stopped, and its volume was deleted and cloned from a snapshot, as the manual says. The next reader got half a transaction
that the snapshot never had, with status 0. It showed in 3 of 3 runs.

`stop` had left the log beside PATH. The rack knew that, but keeps the record by region, and so forgot it with the volume. `Journals::admit` let SQLite use a journal of which the rack has no record.
Refusing a place that another volume has would not be enough, since that volume no longer exists.

**Fix.** A task that finds a hot journal or a log at its first lock says so, and is refused unless the rack has recorded that place for its volume. That also covers a journal that a crashed
task of another volume has left, and a copy of one in a clone. A rack that has been sealed may have forgotten its record, so it takes such a journal for the volume's own.

**Cost.** Two `open` calls at each first lock, and one more commit if there is a journal. A log that was copied beside PATH by hand is refused too.

**Test.** `client/a-volume-taken-back-gets-a-later-log.py`.
