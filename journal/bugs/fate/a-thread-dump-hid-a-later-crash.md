# A thread dump hid a later crash (use-3)

Found by a model tester, and fixed by a model.

**How it showed.** A container got SIGQUIT and went on. When the kernel later killed it for lack of memory, that was a clean end.

**Cause.** A stop signal excused every later SIGKILL, from anyone.

**Fix.** It excuses only one that comes through the runtime's `kill` or `delete`.

**Tests.** `containers/a-thread-dump-hides-a-later-crash.py`.
