# Failures on an overloaded host

The false deaths came from priority inversion, which a watchdog now ends. The stalls were queues on far too few cores, and
[they remain](#what-is-left).

## What happened at 0eb7bde

One 32-core machine ran, at once: 32 spinners and their rack, six runs of `chaos`, the whole test suite, the simulator, and the audit with
dozens of racks. The load average was 200 to 500, and a probe's sync took up to 4.9 s. The kernel did not throttle real-time threads
(`sched_rt_runtime_us` was the whole period).

| Checker | Failure |
| --- | --- |
| `chaos`, seed 9403 | A notice after 54 ms. And a `run` task ended by SIGKILL with no cause printed (promise 8). A processor logged one kill of a pager that did not act in time, which we take to be that one. |
| `chaos`, seed 9404 | A notice after 70 ms. And the switch stopped serving during a scrub, which `chaos` counts against promise 9. |
| [The audit](audit.md#on-0eb7bde), seeds 801 and 802 | Three notices after 185 ms, and eight failures of promise 10, nearly all of them programs that made no progress. |

The audit's failures and the killed pager fall in the same 90 s, in which programs on at least five unrelated racks stalled together. The two late notices of
`chaos` fall outside it. The other four runs of `chaos`, four whole audits, 850 scenes of `gaps` and the test suite passed beside them. No check of a value, a
fence or a domain failed.

Racks stalled and recovered together, and the spinners' own rack reported a longest stall of 127 s. We guessed that real-time threads
had starved the ordinary ones.

## The scene again

`scripts/check-overload.py` ran a quarter of it on each of several 8-core virtual machines, for 200 s: one audit (seed 801 or 802),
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

## What is left

- **A starved rack falls further behind than 6ad22e0 did.** Alternated in the small scene, its longest stall was 21 to 31 s against 7 to 13. In runs of 15 s, development builds
  took 13 to 14 s. That fell to 11 to 13 without [late reads' checks](a-silent-blade.md), to 10 to 12 with tenants' accounts 16 times as large, and to 8 to 10 with both, in two runs each.
  6ad22e0 took 3 to 7. Both mechanisms hold requests back from a blade that answers late, and a starved blade needs large batches. Neither has been changed.
- The watchdog follows each part's control thread. A replica's Raft threads have none.
- A part that was declared dead waits for all its threads to get a core before it can start afresh. That took up to 1.8 s.
- The pager that was killed for not answering did not recur.
