# Paging inside cgroups

## A frozen child stalled its task

An evictor is born in its program's cgroup. After `runc pause` it was frozen too, every reclaimer that chose that address space waited for it, and a sort in another process had not ended after 60 s.

| Option | Verdict |
| --- | --- |
| Skip spaces whose cgroup is frozen | The freeze may come in the middle of a command. The frozen memory would also stay local, though it is the coldest. |
| Give up on a silent evictor, and start another reclaimer | Each stuck reclaimer holds a link, and the pages must leave the cap. It is what the remaining case needs. |
| **Move the evictor into `run`'s cgroup** | Chosen, for the unified hierarchy and for the first version's freezer. An evictor that starts before its program joins a cgroup is there already. |

Only the last was built. In the unified hierarchy the evictor now [leaves only during a freeze](confining-the-evictor.md#the-cgroup). The move takes milliseconds, so another thread makes it. The evictor's processor time is then no longer the container's.
An ordinary user may move it only within a delegated subtree, and outside one the stall remains. That has an expected failure.

## An automatic cap outgrew its cgroup

The control law knew only the rack's reservation, so a task in a cgroup of 128 MiB was killed. The cap is now at most what the task uses, plus what its tightest ceiling has available,
less an eighth of that ceiling. Taking what is available, and not the limit, lets several tasks share a cgroup. The eighth covers the kernel's own memory, which the first version does not report, and one step's growth.
A container has a cgroup of its own beneath `run`'s, so the ceilings of the task's largest process count too.

## Stuck eviction lifted the cap (pager-K39)

After a second without eviction every fault passed the cap, so a program filled 112 MiB under a cap of 16 MiB. [The choice had seemed to be](a-true-cap.md) between that and a crawl.
A bounded credit gives most of both: half of the cap again at full speed, and then one page every 20 ms, which still rules out a deadlock. The tracer's own requests are exempt, since a core dump needs every page.

The credit alone made `no_reclaimer_spins_during_a_long_fork` crawl and fail. Eviction had waited for the whole of a fork, though only the copy of the page tables needs that, and the fork's event marks
its end. Eviction now resumes there.
