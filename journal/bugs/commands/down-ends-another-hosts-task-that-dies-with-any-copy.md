# `down` ends another host's task that dies with any copy (down-ends-another-hosts-task-that-dies-with-any-copy)

Found by a model tester. It is open.

**How it showed.** A task of the class `complete` had one copy of its memory on another host. `what-if` named it, but `down` there exited with 0, and the task failed.

**Cause.** The check looks only for a last copy.

**Test.** `testing/regressions/operator/down-ends-another-hosts-task-that-dies-with-any-copy.py`.
