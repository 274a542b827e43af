# A restored database is refused its own journal (a-restored-database-is-refused-its-own-journal)

Found by a model tester.

**How it showed.** A mapped SQLite database with `synchronous = off` had its folder on a `--volume`, and was backed up during a transaction. After `restore` every lock failed with `EPERM`. 0.7.0 opened it.

**Cause.** A cut does not wait for a transaction that has only begun, though its journal has a valid header by then. The restored volume has no record of that journal, so it counts as another's.

**Fix.** A journal's label says whether its database has been changed yet. One that another volume had only begun is needed by nobody, and is removed. Making the backup wait instead would have let one open transaction fail it.

**Test.** `testing/regressions/clients/a-restored-database-is-refused-its-own-journal.py`.
