# A restored database is refused its own journal (a-restored-database-is-refused-its-own-journal)

Found by a model tester. It is open.

**How it showed.** A mapped SQLite database with `synchronous = off` had its folder on a `--volume`, and was backed up during a transaction. After `restore` every lock failed with `EPERM`. 0.7.0 opened it.

**Cause.** A cut does not wait for a transaction that has only begun, though its journal has a valid header by then. The restored volume has no record of that journal, so it counts as another's.

**Test.** `testing/regressions/clients/a-restored-database-is-refused-its-own-journal.py`.
