# Files in a tmpfs got memory blades killed

A service that wrote to a tmpfs took memory that counted towards none of its processes. Its pager saw no growth, and the kernel killed the largest process, a memory blade.

Once the host's slack is in use, each pager now looks at its program's descriptors. Growth of a tmpfs file that is open for writing counts like locked pages, and ends the task.
A task that has new files at each look is charged with all that their tmpfs has gained, since most of those are never seen. A service that only appends to a log there is charged with that alone.

| Also considered | Why not |
| --- | --- |
| One memory cgroup for all detached tasks | It is the only bound that a program cannot evade. Under the second version it needs a delegated cgroup, with every part moved to a leaf, which `up` in a shell does not have. Pagers would also take its limit for their host's. It was not tried. |
| Raise the services' `oom_score_adj` | The files outlast their writer, so the host stays full. Any other software that leaks would then cost every service first. |
| Count the bytes that a task writes | That includes sockets and pipes, so busy servers would be blamed. |

A program whose files are open only for a moment, or beyond its first 1,024 descriptors, is still not seen. [A script](../../../testing/regressions/memory/briefly-open-files-in-a-tmpfs-kill-the-blades.py) shows that.
