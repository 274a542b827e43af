# A killed task kept its shared mutex

**Found** by a model, in the manual, which called it a limit. A traced thread's robust mutexes were fetched at its exit stop, but a task that is killed fetches nothing: its pages may be lost, or its pager dead.
The kernel's walk then stopped at a remote private mutex, and a shared one behind it stayed locked for every process outside the task.

**Fix.** Nothing can be done after such a death, so the pages must never be remote. Eviction already spared an untraced thread's list. It now spares a traced thread's too, if its process has a writable shared mapping of a file.
Without one, no outsider can have the mutex, and the pages leave as before.

Until a list has been seen in use, a process with many threads has its lists read only every few batches. If eviction stopped in between, an evicted mutex stayed remote for good. The sweep, every 5 s, now makes up that look.

**Cost.** A traced process's batches read two lists each, as an untraced one's do.

**A process that forbids inspection.** The kernel does not tell an ordinary user's pager where such a process has its lists, so they were never spared. We had also believed that it could not read them,
but the evictor's `/proc/PID/mem` was opened earlier and goes on working. So the pager records each list's address when a process is paged or handed over to the tracer, and at each later `set_robust_list`.
Such a list is always spared, since the tracer cannot follow it at an exit. That costs a stop for each new thread of a paged and traced process, and only if `run` is not root.

**What is left.** A mutex that is locked just as its page leaves is remote until it has been fetched, and the task may be killed just then. For a process that cannot be inspected, any death will do.
With many threads, and no mutex seen before, that lasts until the next look, for up to 5 s. A look in every batch would cost two calls for each thread, and only narrow the window. Closing it would hold every thread during each batch.

**Tests.** `a-killed-task-releases-its-shared-mutex.py` and `a-hidden-process-keeps-its-shared-mutex.py`. `a-crowded-process-keeps-its-shared-mutex.py` shows what is left, in two of its first six runs.
