# Failures on an overloaded host

The false deaths came from priority inversion, which a watchdog now ends. The stalls are queues on far too few cores. Timers made
them [longer than they had to be](#what-a-starved-rack-spent-its-share-on).

## What happened at 0eb7bde

One 32-core machine ran, at once: 32 spinners and their rack, six runs of `chaos`, the whole test suite, the simulator, and the audit with
dozens of racks. The load average was 200 to 500, and a probe's sync took up to 4.9 s. The kernel did not throttle real-time threads
(`sched_rt_runtime_us` was the whole period).

| Checker | Failure |
| --- | --- |
| `chaos`, seed 9403 | A notice after 54 ms. And a `run` task ended by SIGKILL with no cause printed (promise 8). A processor logged one kill of a pager that did not act in time, which we take to be that one. |
| `chaos`, seed 9404 | A notice after 70 ms. And the switch stopped serving during a scrub, which `chaos` counts against promise 9. |
| [The audit](../checks/audit.md#on-0eb7bde), seeds 801 and 802 | Three notices after 185 ms, and eight failures of promise 10, nearly all of them programs that made no progress. |

The audit's failures and the killed pager fall in the same 90 s, in which programs on at least five unrelated racks stalled together. The two late notices of
`chaos` fall outside it. The other four runs of `chaos`, four whole audits, 850 scenes of `gaps` and the test suite passed beside them. No check of a value, a
fence or a domain failed.

Racks stalled and recovered together, and the spinners' own rack reported a longest stall of 127 s. We guessed that real-time threads
had starved the ordinary ones.

## The scene again

`testing/audit/check-overload.py` ran a quarter of it on each of several 8-core virtual machines, for 200 s: one audit (seed 801 or 802),
`chaos` with seeds 9403 and 9404, and 8 spinners with their rack. `--beside` added the simulator, a rack with 2,500 light tasks, and two racks
of `gaps`. The test suite was left out. The machines' speeds differed, and the slow ones stalled. *Development* builds lack link-time optimisation.

| Build | Runs | The spinners' rack's longest stall, s | Failures |
| --- | --- | --- | --- |
| 6ad22e0 | 5 | 1.2 to 5.5 | Notices after 52, 66 and 76 ms |
| Development, without the watchdog | 6 | 0.5 to 27 | A healthy blade declared silent. A notice after 52 ms. A restarted replica found its port taken. |
| Development, with it | 4 | 1.7 to 30 | In one run, two programs and a flood of the audit passed their limits. In two, the 2,500 tasks had requests time out. |
| Release, with it | 4 | 1.2 to 9.0 | A notice after 76 ms |

**Who held the cores.** In the run whose programs stalled, real-time threads had 3.75 of the 8 cores on average during the spell, and 3.1 of those were
the parts' of about 20 racks. They do not poll: that is their heartbeats, elections and restarts. The kernel shares the rest among *sessions*. So the audit's
racks and clients together had 0.54 cores, and at times 0.2, with 36 threads queued. No runnable thread was passed over from one sample to the next.

**So the guess was half right.** Real-time threads took nearly half of the machine, but they shut nobody out. Each job had a share too small for its work.

**The 127 s was probably a backlog.** `bench pages --rate` times a request from when it was due. Once its share of the cores falls below its rate,
its longest stall grows with the length of the spell. We reached 30 s in that way, and never 127.

**The two late notices that we could explain were their tasks' own waits.** The rack delivered them after 2.6 and 4.5 ms, and the threads that heard them had waited
54 and 107 ms for a core in that round of requests. They still count as misses. 6ad22e0 does not record this.

## The false deaths

A smaller scene brings them about: 2,500 tasks in their rack's session offer 7,500 requests a second, while 20 other sessions spin on every core for 30 s.
Lanes then waited up to 1.5 s for a core, and 1.2 s even at nice −10. A real-time probe found control threads asleep outside their event loops for up to 0.7 s, mostly in `futex`.
Stacks showed the allocator's locks, and now and then a mailbox. A block that one thread allocates and another frees takes the first one's lock.
Twice the wait was for the address space's lock.

| Option | Result, or why not |
| --- | --- |
| Three fixed roles for threads | Control threads already have the priority. They were asleep, and not waiting for a core. Not built. |
| Mutexes that inherit priority | They would cover the mailboxes, which were 4 of about 170 waits in one trace. Not built. |
| An allocator without locks | It leaves the other locks, and would change every pager's overhead. Not built. |
| A session for the parts | Lanes and tenants that share a core yield to each other only within one session. Not built. |
| A lane stops polling for 50 times as long as a yield of over 20 ms | No takeover in 5 runs, but lanes still waited 1.8 s, and the median request took 9.5 to 11 s, not 5.7 to 7.7. Ten lines, never committed. |
| **A watchdog boosts the part's other threads while the control thread is blocked** (37e8dc1) | It covers every kind of lock, and touches no data path. |

Without it, that scene had 10 needless takeovers in 5 runs. With it there were none in 9, and the longest block was 23 ms. In the whole scene the longest was 106 ms,
where it had been 728. It costs each part a sleeping thread, and each sleep of a control thread two calls on a timer.

The same probe found processor blades stopped for 21 to 24 ms whenever their tables of descriptors doubled. They now reserve 256 KiB for that at the start, as switches did.

## 3,000 tasks on one 4-core host

The rack had four hosts, whose packets went through tunnels. With the hosts to itself, the release build made five runs of `bench fate` with no death,
takeover or election, and the last notice came 33 ms after the declaration, at the median of the first three. On a slower machine, development builds took over a second for it, and 6ad22e0 about 100 ms.

In four other trials a second such rack shared the switches' hosts, and three had one takeover each, for being cut off. In one of them the rack had no tasks at all. So we think that the neighbour
filled the host's tunnel, but we did not measure the loss. Beside such a neighbour, 6ad22e0 once declared five parts of the tasks' host silent, and the new build never did.

**Wrong guess:** that the new build was three times slower here on one host. The two figures came from different machines.

## What a starved rack spent its share on

`testing/bench/bench-starved.py --seconds 15` is the small scene. The rack's session gets 0.4 of 8 cores, and used all of that: 0.26 in its tasks and 0.15 in its lanes.
Real-time threads took 0.13 besides. So its rate is its share over the cost of a request, and a request cost about 95 µs, mostly in the kernel's waking of cold threads.
A task was scheduled nearly three times for each request. One of those was a timer: a port woke every 100 ms while it waited, and here every answer took longer.

Single runs differ by a third, so each comparison ran once on each of 16 machines, in random order. Cells are medians. All but the released builds lack link-time optimisation.

| Comparison | Build | Requests a second, of 7,500 | Longest stall, s |
| --- | --- | --- | --- |
| 1 | With the port's timer | 4,300 | 10.6 |
| 1 | **A port sleeps until a request is a second old** | 5,400 | 10.0 |
| 1 | That, and pipelines never poll | 5,300 | 11.1 |
| 1 | That, and no limit for a tenant on a shared pipeline | 5,700 | 8.5 |
| 1 | That, and no checks for late answers | 6,100 | 7.7 |
| 2 | The port sleeps | 5,300 | 9.4 |
| 2 | That, and all groups check at the same moments | 5,600 | 9.0 |
| 2 | That, and no writes are held for a silent copy | 5,700 | 8.6 |
| 2 | That, and no second fetches | 5,900 | 7.9 |
| 2 | **That, and a check that comes late puts off the next** | 5,800 | 7.5 |
| 3 | 6ad22e0 | 5,300 | 8.0 |
| 3 | 124d560 | 4,900 | 9.5 |
| 3 | **Both changes** | 6,000 | 7.9 |

The limit for a tenant stays, because it keeps a quiet neighbour's requests short. Ports that never poll halved the rate, in two runs with the timer.

**Our first runs measured the benchmark.** The spinners began while it was still starting its 2,500 threads, so the last threads began after the spell, and both
builds' longest stall was the whole of it. The earlier figures of 21 to 31 s against 7 to 13 had no script, and may have had the same fault. We never saw so wide a gap.

## The whole scene, once more

Four 8-core machines each ran a quarter for 200 s, as above: the audit with seed 801 or 802, and two of `chaos`'s seeds 9401 to 9406, with the simulator, the 2,500 tasks and two
racks of `gaps` beside them. The test suite was left out. We ran it with both changes, and again at 83d3950. No checker failed in either, and nobody died needlessly.

| What | First | At 83d3950 |
| --- | --- | --- |
| Load average, at most | 724 to 860 | 230 to 1,143 |
| Cores in real time, on average | 2.6 to 2.7 | 1.8 to 2.7 |
| `chaos`'s longest notice, ms | 45 | 36 |
| The spinners' rack's longest stall, s | 7 to 21 | 0.5 to 10 |
| The same for the 2,500 tasks | 50 to 75 | 3 to 95 |

Those stalls count from when a request was due, so they are backlogs. No request reached its deadline.

**The notices that took over a second** on small hosts are their tasks' own waits. `bench fate` offers 40,000 writes a second, and a host that cannot do so many has all 3,000 tasks
runnable. On two cores, which did 11,000 to 18,000, the rack delivered the last notice after 25 and 26 ms, and the last task read it after 1.6 s. 6ad22e0 took 1.2 and 1.5 s. On four
cores, at the edge, this build took 76 and 454 ms, with delivery after 12, and 6ad22e0 78 and 480. They count as misses.

## What is left

- A rack that is offered more than its share of the cores can do still falls behind for as long as that lasts.
- The watchdog follows each part's control thread. A replica's Raft threads have none.
- A part that was declared dead waits for all its threads to get a core before it can start afresh. That took up to 1.8 s.
- The pager that was killed for not answering did not recur.
