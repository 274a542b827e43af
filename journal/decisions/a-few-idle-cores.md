# A host with a few idle cores

**The problem.** Sixteen `others` on 16 cores took 2.9 times native, against a target of 2.5. A server that waits awake while a few cores are idle takes 8 to 11% off their time.
The target of 30 µs of processor time for a fault is still missed by a factor of four.

Unless a figure says otherwise, it is from a separate 32-core AMD virtual machine on Linux 6.18, so programs were traced. Builds had no link-time optimization, and every answer was checked.
The commit "Try ways of scheduling a miss on a full host" has the variants.

## The account

Each column is one profile at the start of this work, in processor µs for each fault. The eight tenants ran on a busy machine with Linux 7.3.

| Thread | 8 tenants on 8 cores | 16 on 16 | Of which |
| --- | --- | --- | --- |
| Servers | 33.5 | 41.6 | A fill with its wake-up 12 to 15, their own code and polling 9 to 12 |
| Tenants, switching, waking and spinning | About 17 | About 17 | Some of it is native |
| Pipelines | 14.1 | 16.4 | About half is polling, once some tenants have ended |
| Reclaimers | 9.8 | 9.6 | Reading victims 4.3 to 4.8 |
| Pagers' main threads | 9.5 | 9.4 | Stops at signals, and samples of sleeping threads |
| Evictors | 5.9 | 4.9 | |
| Blades | 5.9 | 1.8 | Zeroing new memory 4.2 and 0.5 |

The costs are spread thin. A fault takes about 4.5 context switches and 0.6 interrupts between cores, and a server wakes its pipeline once for two faults.
A job's slowdown is about its processor time over native, with one exception. Tarantool took 34 s and 19 processor seconds, and from the 14th second on, three or four cores were idle.

That is too few for polling, and enough for the kernel to wake every thread on an idle core. Such a miss costs as much as a polled one, and takes three times as long:
alone on eight cores of the busy machine, Tarantool took 26.8 s and 25 processor seconds asleep, and 8.6 s and 26 with polling.

## Waiting awake

In that state a server at home now stays awake after its work, and lets threads spin for as long. Its pipeline still sleeps on the same core, so a task takes two cores where polling takes three or more.
It stops by itself unless two of three waits end in a fault, and when under 6% of the cores are idle.

| Longest wait | The crowd's geometric mean, s | Tarantool, s | All processor time, s |
| --- | --- | --- | --- |
| None | 23.7, 22.9, 20.6 | 29.9, 32.1, 30.0 | 470, 461, 418 |
| **150 µs**, each run straight after the one above | 21.8, 20.4, 18.7 | 26.2, 24.3, 22.5 | 449, 430, 398 |
| 60 µs | 21.4, 21.9 | 29.8, 30.7 | 428, 434 |
| 400 µs | 20.6 | 23.9 | 438 |
| None, but polling until a fifteenth is idle | 22.2 | 27.9 | 493 |

A sleeping server also makes two system calls fewer for each miss. By itself that gave 7.53 s against 7.59 in a smaller crowd on the busy machine, which is within the noise.

`bench-tenants.py crowd --jobs others --tenants 16` then took turns with 86a1dd6a, while the cache's benchmark used the other 16 cores. Only the last round had the machine to itself.

| Round | Before | After | Seconds stolen from the cores, before · after |
| --- | --- | --- | --- |
| 1 | 3.01 | 2.39 | 283 · 122 |
| 2 | 2.90 | 1.96 | 106 · 33 |
| **3** | **2.61**, 135 µs a fault | **2.44**, 124 µs | 0.5 · 0.2 |

In the first two rounds the theft slowed the new build's native crowds and the old build's paged ones, which flatters the change.

## What gained nothing

These are single runs of 16 smaller tenants of eight kinds, mostly threaded. Unchanged, that crowd took 6.9 and 7.2 s, or about 5.2 times native.

| Idea | Seconds |
| --- | --- |
| A server's slice of the default · 3 ms · 20 ms with no boost for pipelines | 7.2 · 6.7 · 6.6 |
| A server at nice −5 | 7.0 |
| Pipelines with slices of 100 µs · with no boost | 6.5 · 7.9 |
| Reclaimers and evictors away from home | 7.1 |
| No home at all | 9.7 |
| Never polling · that, with a `SCHED_IDLE` spinner that keeps each core from halting | 7.5 · 7.5 |

**A server on each core was not built.** A userfaultfd cannot wake the reader on the faulting core, and a BPF program at a fault can wake one only through an interrupt to itself.
By the account it would save at most about 12 µs of wake-ups, and lose about 7 with the batching. Both are estimates.

## A cache beside bulk load

`bench-faults.py cache --size 2GiB` on 16 cores, at 1 M operations a second, while a crowd used the others. Cells are the p99 in ms: the median and range of six runs. **Both targets, 5 and 20 ms, are missed.**

| The pager | No fault | A blade is killed |
| --- | --- | --- |
| At home | 48 (9–101) | 460 (310–909) |
| Never at home | 26 (9–140) | 31 (19–186) |
| Leaves when its server waits over 200 µs for the core at each fault · 100 µs | 41 (10–87) · 26 (19–37) | 425 (85–672) · 270 (167–482) |
| At home, with its server at nice −10 | 18 (9–115) | 150 (18–268) |

So the home is what hurts during a rebuild, and a crowd needs it. A server's waits do not tell the two cases apart. Stopping a pipeline's polling for any frugal port, or the load's own, did not help either, on eight busy cores.

A pager now leaves a pipeline that polls for other ports. **That did not cure it.** In the quiet round above, the p99 went from 11, 29 and 11 ms to 7, 9 and 9, and across the death from 428, 323 and 222 to 277, 234 and 231.
That includes the waiting awake. With cores being stolen, both builds fell behind by up to seconds.

### Leaving for a rebuild, and staying away

A pipeline that copies now shows itself as taken too. And each of a pager's ports used to overwrite what the others had seen, so the pager kept coming back. It now stays away for 100 ms.
These are p99s in ms on eight cores of a busy machine, at 0.5 M operations a second. Rows of one set alternated.

| Set | The pager | No fault | A blade is killed |
| --- | --- | --- | --- |
| 1 | Leaves a pipeline that copies | 196, 43, 41 | 40, 74, 56 |
| 1 | The same, at nice −10 while away | 47, 66, 13 | 63, 20, 18 |
| 1 | **Leaves, and stays away** | 8.0, 4.4, 4.8 | 28, 19, 18 |
| 1 | Both | 14, 7.3, 128 | 8.2, 9.6, 110 |
| 2 | 70d4aa69 | 165, 14, 41, 666, 5.5 | 207, 50, 198, 166, 171 |
| 2 | As chosen | 94, 9.0, 8.6, 378, 169 | 332, 241, 260, 464, 132 |
| 3 | As chosen | 3.8, 144, 128, 4.6 | 48, 34, 220, 35 |
| 3 | Also leaves if its server waits 35% of the time | 314, 291, 23, 163 | 45, 51, 21, 66 |
| 3 | Leaves at almost any wait | 558, 91, 30, 488 | 101, 162, 36, 151 |

**That machine cannot show a gain:** the second set contradicts the first, and the first set's own build gave 68 to 225 ms across a death when it was run again.
The evidence is from a quiet machine of 32 cores, at 2 M operations a second, in one run each. The last row includes other changes of the same day.

| Build | No fault | A blade is killed | The switch is killed |
| --- | --- | --- | --- |
| 1f194d9 | 24 | 382 | 60 |
| 70d4aa69 | 5.9 | 191 | 66 |
| As chosen | 11 | 13 | 92 |

**The target of 5 ms is still missed.** On eight cores, the scheduler's counters show the one server running for 40 to 45% of each second, and waiting for a core for another 40 to 55%. It is saturated, so
a small loss of speed builds a queue that lasts, and p99 is nearly the longest request. At nice −19 the wait only moved to the cache's own threads. In the case with no fault, memcached is also still growing its hash table,
on a thread that takes up to 0.4 of a core. A cheaper fault or a second server is what is left to try.

## The crowd that never finished

About 50 more crowds all finished, but for two that our own short time limits cut off. One from which 126 s were stolen took 57 s in place of 35. [The unfinished one](../measurements/the-full-host-halfway.md) lost 541 s in its round, and the script then waited for its tenants after SIGTERM.
That would explain it, and does not prove it. The benchmark now prints stolen time, and what each thread of an unfinished run is doing.
