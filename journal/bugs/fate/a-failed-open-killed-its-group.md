# A failed `open` killed its group (library-7)

Found by a model tester, and fixed by a model.

**How it showed.** `Task::open` with two free descriptors returned an error, and the group that it had named failed.

**Cause.** The task had been admitted when its control page could not be received, and it was dropped without a close.

**Fix.** It is closed.

**Tests.** `library/a-failed-open-kills-its-group.py`.
