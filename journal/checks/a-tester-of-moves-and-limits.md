# A tester of moves and of a task's own limits

Written by a model that wrote neither, on four cores of a busy machine with cgroup v1.

**Moves.** About 110 moves of programs that check their own memory were crossed with forks, Redis's `BGSAVE`, a short and a full pool, a resting task, limits, volumes, quotas, backups, snapshots,
`resize`, handovers, a lost majority, dead blades, `compress` and restored logs. None gave a wrong page or a second copy. A movable service is traced with the whole filter, so it neither dozes nor widens.

What lies outside the program's memory fared worse:

| Found | Now |
| --- | --- |
| A store through a shared mapping changes no `ctime`, so the heir took another host's older file | Refused |
| A lock on a host's file was free between the two attempts | Refused |
| Another task could write a `--volume` between them | It is kept for the heir |
| A mount of the program's own vanished | Refused |
| A System V semaphore that was held with `SEM_UNDO` was released | Refused if any set of the host has been used since the service started, since the kernel does not show who holds one |
| A file opened after the trial, closed connections without `SO_REUSEADDR`, or an open file of the task's cgroup cost the memory | Refused |
| A file that another program grows costs the memory | [It moves](../bugs/services/files-that-changed-in-a-moves-pause.md) |

Another model then tried that refusal. It held for a semaphore that was taken by a child, by a thread that had ended, before an `exec`, in the first instant, after an earlier move,
during the move, and as the last of 20,000. A program that only waited for one moved, and then got it. A use up to three seconds before the service's start refuses it too.

**Limits.** Twelve programs near and over `--memory-max`, under four caps each, ended only when over it. An ordinary user got no other account, whatever its tenant's user.
The owner's scripts fail without the pager's count, the kernel's count, root's ownership of the key, the check of the user, the removal and the sweep. But the steady task of
`a-task-that-passes-its-limit-ends-alone.py` also lived with the upper bound in place of the exact count, so no script guards that count.

**Not tried:** cgroup v2, real hosts, the warden's refusal of another user's process, and the time of a plain `run`.
