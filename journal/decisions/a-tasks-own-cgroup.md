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

## `user`

Only root becomes another user, and the processor blade decides that from the kernel's account or the operator's. The attempt stays root, as it already did for volumes. Its credentials stay root's too:
with them, a program of a tenant whose user is `root` could detach a task on another host, and be root again.

Not built: volumes for a service that an ordinary user detaches. Root would then mount a file system of the tenant's making on a path of the tenant's choice, in the namespace of a pager that is root's.
