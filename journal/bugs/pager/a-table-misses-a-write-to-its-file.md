# A table misses a write to its file (gate-5)

Found by a model tester. It is open.

**How it shows.** After a `pwrite` to a library, its table's untouched pages, and discarded ones that have been read, keep the old contents.

**Cause.** By reading at 0ef09670: `copy_mapping` (`access/paging/stub/main.rs:94`) copies unwritten pages too, and `fill_from_file` (`paging/memory/copies.rs:105`) reads once.

**Fix.** None was attempted.

**Test.** `testing/regressions/gate/a-table-misses-a-write-to-its-file.py`, which is expected to fail.
