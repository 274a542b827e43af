# A table grown past its file ends the task (gate-6)

Found by a model tester. It is open.

**How it shows.** A child grows a table past its file's end with `mremap`, and passes the new part to `write`. The whole task is ended with 123.

**Cause.** By reading at 0ef09670: `Copies::extend` (`paging/memory/copies.rs:68`) goes past the end, and `fill_from_file` (`:114`) then fails the task.

**Fix.** None was attempted.

**Test.** `testing/regressions/gate/a-table-grown-past-its-file-ends-the-task.py`, which is expected to fail.
