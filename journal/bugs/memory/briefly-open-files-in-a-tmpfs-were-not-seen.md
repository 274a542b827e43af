# Briefly open files in a tmpfs were not seen (K18)

Found by a model tester, and fixed by a model.

**How it showed.** A service that filled a tmpfs, and closed each file before it slept, exhausted its host. The kernel killed the memory blades.

**Cause.** The pager looked at the task's descriptors once for each step of a shortage, and seldom met one open.

**Fix.** A file that fills fast is open for a good part of the time. So while nothing is left before the slack, a task that has written a MiB since the last step has its descriptors looked at every half millisecond, for 0.2 s.
The bytes written only start the looks, since they include sockets and pipes. Blame still takes a file.

**Cost.** Up to half a core for each such task, on a host that is about to run out. A task that writes much elsewhere, and opens new files in a tmpfs that another fills, is more likely to be blamed than before.

**Tests.** `memory/briefly-open-files-in-a-tmpfs-kill-the-blades.py`.
