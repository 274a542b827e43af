# A killed task kept its shared mutex

**Found** by a model, in the manual, which called it a limit. A traced thread's robust mutexes were fetched at its exit stop, but a task that is killed fetches nothing: its pages may be lost, or its pager dead.
The kernel's walk then stopped at a remote private mutex, and a shared one behind it stayed locked for every process outside the task.

**Fix.** Nothing can be done after such a death, so the pages must never be remote. Eviction already spared an untraced thread's list. It now spares a traced thread's too, if its process has a writable shared mapping of a file.
Without one, no outsider can have the mutex, and the pages leave as before.

Until a list has been seen in use, a process with many threads has its lists read only every few batches. If eviction stopped in between, an evicted mutex stayed remote for good. The sweep, every 5 s, now makes up that look.

**Cost.** A traced process's batches read two lists each, as an untraced one's do.

**What is left.** A mutex that is locked just as its page leaves is remote until it has been fetched, and the task may be killed just then. Closing that would hold every thread during each batch.
An ordinary user's pager cannot find the list of a process that forbids inspection. Stopping every `set_robust_list` would find it, at a stop for each new thread, and was not built.

**Tests.** `a-killed-task-releases-its-shared-mutex.py`, and `a-hidden-process-keeps-its-shared-mutex.py`, which is expected to fail.
