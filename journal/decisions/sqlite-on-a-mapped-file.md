# SQLite on a mapped file

A model found this, and a model fixed it.

## The problem

Locks on a `--map` file hold among all its tasks, so SQLite seems safe there. But its journal and its write-ahead log are files beside the path, in one folder of one host. Two tasks in two folders lost half of their commits in WAL mode. In the
default mode, a reader in the second folder saw half of a crashed transaction: a sum of 198,226 for 200,002.

## The options

| Option | Verdict |
| --- | --- |
| Refuse SQLite's locks on every mapped file | It breaks readers, and single writers, which were right. |
| Tie a database to the first path that it is used at | It refuses the default mode from two folders, which is right unless a writer crashes. |
| Show the journal too | It needs a folder in place of a file, and a second volume or a format. `--volume` is that. |
| **Record the path only while a journal can matter** | Chosen. |

SQLite locks the same 510 bytes in every release. When it takes them exclusively, or shared on a database whose header says WAL, `run` has the rack record the path. When it gives up the exclusive lock and
no journal is left, the record goes. Meanwhile the rack refuses that lock to every other path, with `EPERM`, since SQLite takes `ENOLCK` for a busy database. A path on a volume is named by its file system, so a service that moves with that keeps its database.

The first version missed that with `synchronous = off` a journal is hot from the reserved lock on, so a dead writer's journal rolled back another folder's commit. That lock now makes a weaker record, which refuses only other writers.

## The cost, and what is left

A read transaction takes one more commit and one more read, and a write up to four more commits again. That was not timed. Readers of one WAL database in two folders are refused, though they would do no harm.

Other programs that keep files beside a mapped one are not recognised.

**Tests.** `mounts/sqlite-on-a-mapped-volume-misses-its-journal.py` and `mounts/sqlite-without-syncs-rolls-back-anothers-commit.py`.

## Snapshots and backups

A copy of the volume lacks the journal too. A snapshot beside a writer held half a transaction, and nothing said so. The rack's record already says when that can happen.

| Option | Verdict |
| --- | --- |
| Give the copy the record, so that SQLite is refused there | The owner would learn at the restore that the backup is useless. |
| Refuse the cut whenever there is a record, and let the command repeat | A busy writer has one most of the time, and a backup needs all its volumes free at one poll. |
| Begin the cut again if a writer has come meanwhile | A busy writer starves it. |
| Hold each volume's writers from its first free moment | A transaction on two attached databases deadlocks with a backup of both. |
| **The cut waits until no source has a record, and only then do writers wait for it** | Chosen. Each end of a transaction is a chance, and nothing waits in a circle. |

A record without an exclusive lock will not go by itself: the database is open in WAL mode, or its writer has crashed. The cut is then refused at once.
A clone was the way out when the journal's host is gone, so it gets `--without-journal`.

A writer waits for as long as the cut takes. If a backup is held up by another volume of the tenant, that can be 45 s, and SQLite then reports a busy database.
`mounts/a-snapshot-of-a-mapped-database-is-whole.py` tests the wait and both refusals.
