# A mount says no when it cannot tell

Models found these faults, and a model made the changes.

## The problem

A `volume mount` finds its users by watching them open files, and used to say yes whenever it did not know better. Scripts showed each of these at 5d746d2a:

| What happened | Why |
| --- | --- |
| After a clean `stop`, SIGTERM or `umount`, a service went on appending to the folder beneath. | A clean end released its users. |
| A failed program renamed, truncated and removed files in its grace. | fanotify asks about `open`, and about no other call on a path. |
| A first `open` went ahead after 5 s without an answer, or at once from another network namespace. | Silence counted as consent. |
| A program whose host had stood still wrote and synced after its declaration. | Nothing can freeze a program before it runs at a thaw. |
| A user of another rack's mount failed only when that mount heard of its own death. | No rack had the edge, so a lease was passed along by hand. |
| A new mount hid the `--map` file of a task that was starting. | It looked, and attached later. |

## The decisions

**A user keeps a connection to its mount until its program has ended.** A mount that ends while one is open leaves its tombstone on the folder, and has the rack fail the users that depend on it. That check
is in the step that unmounts, so it covers `stop`, signals and `down` alike. `stop` also refuses beforehand, which is only the friendlier form. `run` holds a descriptor of the folder, so the kernel refuses `umount`.
A pidfd in place of the connection was considered: `run` outlives its task's recorded end by a moment, so `stop service; stop mount` would have left a tombstone now and then.

**Only a yes lets an `open` proceed.** The mount enters the network namespace of `run` to ask, checks who answers, and waits without a limit, on a thread for each task. A refusal after some seconds would
have broken ordinary programs in a long takeover. A tracer with no such socket is no `run`, and its programs are outside the rack.

**A task that could not fail with a mount is refused.** That is another rack's task, or another tenant's with a `--map` path there. It deleted the followers' protocol, the control page's second lease, the
controller's list of watched mounts, and the loops by which `what-if` and `restart` followed those across racks. A task of a class that depends on nothing gets an ordinary edge for its map.

**A grace needs proof that no volume can be changed.** The pager reads the mounts of each namespace that the frozen processes are in.

| Option | Verdict |
| --- | --- |
| Kill whoever sees a volume | Simplest, but one mount would take the grace from every task of its host. It remains the fallback. |
| A namespace for every task with a grace | It changes tasks on hosts with no volume at all, and an ordinary user would see other users' files as `nobody`'s. |
| Trap each call on a path | Tens of microseconds for each, for the task's whole life, and io_uring goes around it. |
| **A namespace for root's tasks that start beside a volume, made read-only at the failure** | Chosen. |

A mount that begins during a grace would undo that proof, as one that begins during a task's start would hide its file. Both take turns, by marks on the namespace's file. Any user can set a mark, so neither side waits for ever.

**After a stall, a mount writes nothing until its users' control pages show that they outlived it.** A thread notes the time every 50 ms, and each write checks that note. Asking `run` was dropped, since a suspended job would
never answer. Asking the controller was dropped, since a busy host would then need a majority to write. Failing at every lapse of a lease was dropped, since a paused processor blade would take others' mounts along.
The first version took a user that had left with no lease for dead, so by reading, a program that merely exited at a thaw could fail its mount. Its page is now awaited like any other. No script has shown that fault.

**Every service records the folders of the mounts that it opens,** also other tenants'. One that a release before 1f194d9 stored has no record, and no longer starts on a guess. That deleted the query for a host's mount paths.

## The cost

- A program in another rack than its mount must move, and a mount cannot be stopped before its users.
- An ordinary user's task without `--map` or `--memory` loses its grace while its host has a volume mounted. So does one that started before the mount.
- A mount waits up to 10 s for graces, and then ends them.
- A mount that stalls for 150 ms just as a user's processor blade dies or pauses may fail needlessly.
- Each write of a `volume mount` takes a lock and reads the clock, and its process wakes 20 more times a second. Neither was measured.

The first version also removed the stored field of watched mounts, which made older snapshots unreadable, since an unknown field is refused. The field stays, unread.

## What is left

A failed program that goes out of its way still reaches a volume in its grace, through `/proc/PID/root` of a process outside its task. Root could as well undo any other fence, so the promises assume that it does not.
A mount that stands still for less than 150 ms does not notice, which matters only with a `silence` as short as that.

**Tests.** `mounts/nobody-writes-beneath-a-stopped-mount.py`, `deaths/a-failed-program-renames-on-a-mount.py`, `mounts/a-first-open-waits-for-its-tasks-word.py`, `mounts/a-mount-refuses-a-task-that-could-not-fail-with-it.py`,
`mounts/a-thawed-program-writes-after-its-declaration.py` and `mounts/a-new-mount-hides-a-starting-map.py`. No test has `run` in another network namespace.
