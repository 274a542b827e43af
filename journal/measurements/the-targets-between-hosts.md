# The targets between hosts

All four rows are missed. This entry has each one's figures, its profile and the designs that were tried.

Hosts are network namespaces on eight cores of a busy virtual machine: five for the tasks, and one each for the switch and two blades. "Now" has the changes to the links up to aef69a12, and was built without LTO, unlike 1f194d9.
The two took turns in `bench-hosts.py`, three times. One binary's runs can differ by a third on this machine, so small differences mean little.

| What | 1f194d9 | Now | Target |
| --- | --- | --- | --- |
| A switch core on deep links, thousands of operations a second | 150 (126–170) | 212 (209–216) | 300 |
| The same with an MTU of 9,000 | 130 (92–144) | 225 (154–235) | |
| With 96 thin tasks | 27 (26–30) | 123 (106–127) | 200 |
| The same with an MTU of 9,000 | 36 (26–45) | 111 (97–116) | |
| Through NBD | 177 (153–178) | 217 (214–248) | |
| The same with an MTU of 9,000 | 176 (134–191) | 253 (252–274) | |
| One miss, mean µs | 126 (110–135) | 72 (66–87) | 50 |
| Its processor time | 498 (437–544) | 414 (385–471) | 100 |
| A whole rack on 32 quiet cores, millions a second, [at 39a9a477](../decisions/wake-ups-between-hosts.md#against-the-targets) | 1.15 at a p99 of 3.7 ms | 1.42 at 3.3 ms | 2 at 2 ms |
| Three untuned programs at 25%, times native | 13.8 | 9.5 | 6.9 |

The gains come from [sealed pages](../decisions/sealed-pages.md), [shared links](../decisions/sharing-a-hosts-links.md), [fewer wake-ups and packets](../decisions/wake-ups-between-hosts.md), and the pager's own work.
[Demand reads](../decisions/demand-reads-first.md), [overflow trunks](../decisions/a-miss-on-a-full-link.md) and [compression](../decisions/fewer-bytes-between-hosts.md) matter beside bulk or on a full link. Each entry has the designs that lost there.
The trials below were settings of a scratch build, and the cells list every run.

## Deep links

At 70d4aa69 the switch's core spends 47% in `sendto`, 9% in `recvfrom`, 6% in the cipher and 6% in its own copies. About 27% is the bridge and the receivers' TCP, which other machines would run for themselves.
Without that share it would carry about 290 thousand. Other processes' disk interrupts took a further 7% in this profile.

| Trial | Thousands a second |
| --- | --- |
| None | 268, 209 |
| Deep ports poll for 1 ms, so that the switch need not wake them | 319, 209 |
| Blades poll for 1 ms | 202, 242 |
| Both | 294, 244 |
| A turn reads on after 16 kB, for up to 1 ms | 221, 200 |
| No netfilter on the bridge, which is the benchmark's own cost | 191, 269 |

None stands out from the noise, and more polling costs processor time, so none was kept.

## Thin tasks

At 70d4aa69 an operation takes 8.5 µs of the switch, 54% of it in `sendto`. It also takes 13 µs of a relay, nearly a third of it in waking the task, and 18 µs of the task.
So 200 thousand would take over six cores on the tasks' host, whatever the switch did.

The profile also showed the tasks themselves sending TCP. Those were a blade's first eight, which never used the relay, and each of whose requests is a packet of its own.
**They now join it once the blade has over 32 tasks.** Three quarters of its tasks share by then, so a smaller host's programs keep their shorter path. All leave it when at most eight remain.

| Trial | Five cores for the tasks | Thirteen |
| --- | --- | --- |
| **That change alone, in turns: off** | 94, 88, 97, 97, 100, 91 | |
| **On** | 118, 124, 123, 105, 92, 111 | |
| Earlier sittings: no change | 103, 112 | 112, 92 |
| All tasks share | 115, 115 | 146, 157 |
| More relays: four, or eight on thirteen cores | 106, 106 | 95, 104 |
| No polling after a slow answer | 106, 103 | 123, 117 |
| All share, and more relays | 142, 142; later 109, 121, 111, 104, 140, 84 | 145, 133 |
| All share, and no polling after a slow answer | 150, 137; later 114, 78, 110, 128 | |
| All share, and a relay sends only every 60 µs | 111, 137 | |
| All share, and the switch sends only every 80 µs | 115, 102 | |
| All share, more relays, no such polling, and a relay sends every 80 µs | 155, 140 | 122, 151 |

We had expected most from a relay that holds requests back. It gained nothing clear by itself, and would delay every miss that follows another request, so it was dropped.

## A whole rack

This profile is of two pipelines at 333 thousand a second, and not of 32 cores. Both of the switch's cores were full, with 36% in `sendto` and 10% in `recvfrom`. The blades used 1.8 cores and the clients 1.8, polling included.
That is 17 µs for an operation, so 2 M would take 33 cores. Twelve pipelines in place of ten [gave 1.65 M](../decisions/wake-ups-between-hosts.md#against-the-targets).
With 2,560 requests in flight, the mean wait at 1.42 M is already 1.8 ms. So this row follows the deep one.

## One miss

| Thread | Share of the processor time, at 70d4aa69 |
| --- | --- |
| The program's, the fault server and the pipeline | 20% each |
| The two blades | 18% and 13% |
| The evictor and the reclaimers | 9% |

Five threads poll through each miss, and the pipeline spends under a fifth of its time in sending. The four packets take about 10 µs each, and the pager about 17, which is already more than 50.
Lanes that sleep [made both figures worse](../decisions/wake-ups-between-hosts.md#what-lost). We suspected acknowledgements sent from within `recv`, and the profile had almost none. Only fewer or cheaper hops would meet this row.

## Untuned programs

These are two runs each of `bench-tenants.py slowdown --links tls --percents 25 --scale 0.1`, changed to give the hosts cores as above. The Go build was not run.

| Program | 1f194d9 | Now | Faults, thousands | The wait for each, µs |
| --- | --- | --- | --- | --- |
| Varnish | 4.29, 4.35 | 2.94, 3.16 | 66 to 36 | 255 to 276 |
| DataFusion | 19.3, 23.7 | 14.6, 15.4 | 113 to 58 | 258 to 352 |
| Tarantool | 26.8, 29.6 | 17.7, 19.5 | 184 to 145 | 133 to 104 |

That is 0.69 of the old slowdown, mostly from fewer faults. With all hosts on the same eight cores, as the script has them, one run of 70d4aa69 gave 9.3 against 10.6, which is 0.88.
A profile of DataFusion there had the pipeline's core busy for most of the run, and the blades' lanes often on it too. Tarantool's time is its misses, one after another, so it follows the last section.

| Trial | DataFusion, times native |
| --- | --- |
| None | 19.0, 15.8 |
| Read-ahead takes the express link too | 16.7, 11.0 |
| No express links and no urgent input | 15.9, 13.0 |
| A thread may have 128 pages in flight, and not 32 | 13.4, 12.0 |

Another sitting, in which a slip sent quiet ports through the relay, gave 15.3 and 14.1 for none, and 16.9 and 18.0 for the last. So none was kept.

## On bad links

`check-bad-links.py` kills a memory blade, the active switch and a processor blade under load. These runs have the overflow trunks. One with the delay and fifteen of the last row have all of aef69a12's changes to the links.

| Packets lost · altered | Delay to one host | Runs that kept every promise | Thousands of operations a second | Longest stall, s |
| --- | --- | --- | --- | --- |
| 1 in 500 · 1 in 10,000 | | 1 of 1 | 91 | 0.2 |
| The same | 2 ms each way | 2 of 2 | 41, 47 | 1.7 |
| 1 in 100 · 1 in 3,000 | | 27 of 28, with up to five at once | 26, with three at once | 1.4 |

**The other run gave no verdict.** One of its loads had not ended when a limit of 80 s stopped it, on an overloaded machine, where the others took about 45 s. Its logs were not kept.
The times of the checker's files show that it started promptly, and that it had not cleaned up about 50 s after its load should have ended. So the rack had probably stalled, with the links sound again.
At least one run had a needless takeover. Sixty seconds of `hosts-chaos.py`, seed 15, kept the eight promises that it tested, over 1,144,478 operations and 39 declarations.

Twelve more runs of the last row, at 02b0d0d6 and six at once, did not stall. **In one, a healthy processor blade was declared silent** 1.01 s after the takeover, and its eleven tasks failed. No answer was wrong.
Its first packet to the new switch was probably lost, since TCP repeats that only after a second. [That was confirmed and fixed](../bugs/links/one-lost-packet-killed-a-processor.md).

None of this was at 2 M operations a second. [The run on nine machines](one-rack-on-nine-machines.md) was not repeated.
