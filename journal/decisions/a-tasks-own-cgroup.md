# A task's own cgroup

A tenant's quota bounds its tasks together, so the task that was ended for it was whichever next needed a page, and often not the one that had leaked. A container's limit bounded only its local
memory. Services had no share of the cores, and one with volumes ran as root unless its whole tenant had a user.

## What counts against `--memory-max`

The kernel cannot count remote pages, and the pager cannot see files in a tmpfs, nor keep up with `mlock`. So there are two counts against one limit, and either ends the task with the same cause.

`local_bytes + remote_bytes` is too high for the pager's count: a fetched page keeps its copy for 5 to 10 s, so a task that loops over 80 MiB under a cap of 64 shows about 140.
An exact counter would have to follow every change of an entry's slot or state, on the fault path. That sum is instead a free upper bound, and only a task whose bound is over its limit has its tables walked,
on a thread that rests 20 times as long. Small processes are left out, since they are charged for whole mappings.

## Who makes the cgroup

| Option | Verdict |
| --- | --- |
| `run` itself | A service of an ordinary user may not, and a killed `run` leaves it behind. |
| The blade starts the attempt inside it | Nothing for the foreground, and the pager is then under the memory limit. For a `head` that fills a tmpfs the kernel would choose the pager, and no cause would be named. |
| The blade passes an open `cgroup.procs` | The kernel checks the opener's rights, so the tenant could move any process of the host. |
| A thread of the blade | It does not outlive the blade's death or handover. |
| **A process for each task with limits, the warden** | Chosen. It moves only processes of the pager's user from the pager's cgroup. If it is killed too, its id in the cgroup's name lets the next warden or blade remove that. |

Only the last was built. The pager is inside the weight, so that a thrashing task pays for its faults. Its guard stays outside, so a low weight cannot delay the stop at a lease's end.

A cgroup v2 with processes cannot give controllers to children. Moving a login session's processes is not ours to do, so that is done only in a delegated cgroup.

## Why not every task has one

With a weight for each task, a full host is shared by task and not by thread. That was measured with `--cpu-weight 100` on each of 16 tenants (`bench-tenants.py crowd --pool --cores 16 --percents 50`,
traced, Linux 6.18, at 23912f32), in three alternating runs. The native crowd had no cgroups in either.

| Mix | Cgroups | Slowdown | The worst tenant | A cache's p99, ms | Remote faults, thousands |
| --- | --- | --- | --- | --- | --- |
| `others` | None | 1.74, 1.70, 1.56 | 2.28, 2.00, 1.91 | 57, 21, 24 | 145, 176, 117 |
| | Each task | 1.38, 1.39, 1.37 | 1.72, 1.77, 2.02 | 33, 19, 25 | 57, 55, 75 |
| `steady` | None | 2.31, 2.39, 1.83 | 3.66, 3.12, 2.42 | 18, 16, 17 | 669, 842, 540 |
| | Each task | 2.61, 2.69, 2.95 | 3.54, 3.59, 3.90 | 14, 13, 14 | 1,022, 1,119, 1,152 |

In `others`, Tarantool went from 1.4-1.7 to 1.0-1.1. Probably it no longer queues behind the builds' threads, ends early, and frees its memory. That would be a gain over the native crowd's sharing, and none of paging.
`steady` faults half as much again, and the cause was not looked for. With one mix better and one worse, the costs decide: 18 ms for each start, a process for each task, `nice` without effect, and no real-time
threads in a new cgroup of a kernel with `RT_GROUP_SCHED`. So only a task that asks gets one.

## `user`

Only root becomes another user, and the processor blade decides that from the kernel's account or the operator's. The attempt stays root, as it already did for volumes. Its credentials stay root's too:
with them, a program of a tenant whose user is `root` could detach a task on another host, and be root again.

Not built: volumes for a service that an ordinary user detaches. Root would then mount a file system of the tenant's making on a path of the tenant's choice, in the namespace of a pager that is root's.

## A borrower in a shared cgroup

An idle borrower keeps its loan in a limited cgroup that it shares with another `run`, and the kernel kills one of them. A cgroup for each task cannot end that, since the limit that is reached is their parent's.
So the arbiter shares that room as it does a quota. A first version passed in the simulation, and the script still saw a kill. It had two faults:

- A new floor was granted at once, as it is where a host's slack covers it. A small cgroup has no slack, so the newcomer raced the borrower's evictions. The simulation had only looked at the end. Such a floor now waits, as in a pool of a set size.
- It took a fixed cap's use to be the whole cap, which overstated the room by all that the task had yet to fill.
