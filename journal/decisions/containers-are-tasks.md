# Containers are tasks

With runc simply put under `run`, `exec` ran outside the cap, a killed container had "ended cleanly", and an old id blocked a restart.
[The manual](../../docs/containers.md) says what was built.

## Who is the container's parent

conmon and containerd's shim are subreapers. They expect to reap the process in the pid file, and Podman also enters its namespaces by that id.

| Option | Verdict |
| --- | --- |
| Run the manager's shim inside the task | Not built. It needs a program for each manager, and fate would kill the only process that can report the container's end. |
| Put the pager's id in the pid file | Not built. Networks, `top` and `cp` would act on the pager. |
| **The pager traces init, but is not its parent** | Built. A tracer hears of an end before the parent does, so the rack and the manager each get the true status. |

## How `exec` joins

A process that the pager forks would be adopted by the container's conmon, and not by the one that waits for that `exec`. It would need a proxy for its
descriptors, signals and status. So the caller joins: the pager seizes it and sends it the task's filter, and it then becomes runc.

## Which kills are crashes

pid 1 ignores SIGTERM unless it has a handler, so `podman stop` often ends in SIGKILL. Counting that as a crash would end the container's group at every stop.
Counting no SIGKILL would hide the kernel's and the operator's. So SIGKILL is excused only [during a stop](holding-a-containers-end.md#one-sigquit-excused-every-later-sigkill).

## What the tests found

- **A crash showed as SIGKILL.** The kernel spares a traced pid 1 from its own faults, so the tracer had always killed it. For SIGSEGV it now points the thread at an
  address of the kernel's and detaches, so that the thread dies without running any code. The other faults need an instruction to run untraced. The program's own
  could read a page that is no longer served, so the tracer writes one that always faults over the vDSO's header.
- **A paused container** outlives SIGKILL under the freezer of cgroup v1, so the pager resumes it after the kill.

## Why containers are traced

The gate hands over any process that installs a seccomp filter, drops root or is pid 1, and a container's init does all three. The last has no cure that we could find.
Evictors are orphans, so init adopts them, and only a tracer can make its `wait` fail with `ECHILD` while one lives. Its children inherit the tracer's filter.

## Speed

At ab38199e, a foreground `run` of `true` took 3.6 times as long as with runc, and the target is 1.3. A trace of every call showed that the pager attached twice to runc's Go processes,
started three evictors for them, and served their first touches.

These are from `testing/bench/bench-containers.py`: 21 alternating runs on eight cores of an overloaded machine, where runc took 39 to 41 ms.

| Change | Milliseconds | Over runc |
| --- | --- | --- |
| Before | 142 (119–189) | 3.5 |
| runc and its child are not paged | 87 (72–102) | 2.2 |
| runc itself also runs with the task's filter suspended, and so makes few stops | 82 (71–102) | 2.0 |
| So does its child, until its first thread. In those 41 runs the row above took 73, or 1.9. | 66 (58–76) | 1.7 |
| **No filter is suspended.** runc took 38 ms in these runs. | 86 (76–106) | 2.3 |

Not tracing runc at all would be fastest. But the task's filter must be installed before the child drops its privileges, and the container's own must be amended as it goes in.

The suspension (97f19771) was removed, because the kernel suspends all of a thread's filters and not only ours. `containers/no-filter-is-ever-suspended` showed two holes:

- The filter of whoever called `exec` was off inside runc.
- runc's child was known by its argument `init` and by having the pager's root. A privileged container can have that root too, and its `sh init` then ran unpaged and unfiltered.

Now whatever the child executes once it has made a thread is the container's program.

About 16 ms of the start are what `run` adds to any program, and the rest are mostly runc's stops. The target needs the task to be opened while runc starts, and our filter to be installed
only in runc's child. Neither was built.
