# A task wrote after `close` said `Failed` (library-4)

Found by a model tester, and fixed by a model.

**How it showed.** `close(1)` returned `Failed`, and the next write succeeded. Without a majority it overwrote a successor's data a second later.

**Cause.** The processor answers as soon as it has decided to fail the task, and the control page stayed open until the declaration.

**Fix.** `close` waits for the notice. If none comes in 3 s, it shuts the control page and is refused, as a clean `close` is.

**Tests.** `library/a-task-writes-after-close-says-failed.py`.
