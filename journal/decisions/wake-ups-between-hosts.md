# Wake-ups and packets between hosts

## The problem

With sealed pages and shared links built, a switch core carried 151 thousand operations a second on deep links and 59 with thin tasks. The prototypes had reached 402 and 338.
A lone read took 80 µs, against their 30.

## Where the time went

These are shares of the switch's core, on a virtual machine with an AMD EPYC.

| Share | Deep | Thin |
| --- | --- | --- |
| `sendto` | 44% | 48% |
| Of which the bridge and the receiver's TCP | 33% | 38% |
| Of which waking the receiver | 17% | 18% |
| The cipher | 6% | |
| Copies outside the kernel | 5% | |

So the cost is in packets and wake-ups, and not in bytes or logic. A packet takes about 10 µs from one polling thread to the next, and waking a halted core adds about 40. Our blades and relays
slept, since they had been tuned to share a core with a pipeline. A blade could poll only by moving to one of two idle cores.

## What each change gained

Each was turned on by itself in one binary, in runs of 0.7 s on 8 cores of a machine whose others were full. The cells list every run. Differences under 15% mean little.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| A memory blade polls for 200 µs after input from another host | A lone read's p50, µs | 83, 83, 79 | 41, 42, 46 |
| | One thread's mean miss, µs | 119, 109, 107 | 94, 76, 76 |
| Links are urgent only beside bulk, and a deep client's never | Thin, thousands a second | 72, 75 | 84, 71, 81 |
| A port stops polling after a wait of 200 µs, not 2 ms | Thin | 71 | 91, 83 |
| Relays poll for 100 µs | Thin | 91, 83 | 103, 99 |
| Two relays share one pipeline's ports | Thin | 91, 83 | 108, 101 |
| The last two together | Thin | 91, 83 | 130, 125 |
| A turn reads a flood to its end before it sends, with blades that poll | Deep | 173, 157 | 215, 241 |

## What lost

| Option | Result |
| --- | --- |
| Four times the share in flight for each extent | Deep 226 and 231, and nothing on top of reading floods. It would lengthen the queue before a quiet task's writes. |
| Reading on after any input, and not only a flood | Thin 99 and, under the profiler, 81 |
| Rings between ports and relays | Thin 94 to 125, no better than sockets |
| Ports that never poll | Thin 102, but a lone read takes 83 µs again. |
| Five relays on five cores, or relays without their boost | Thin 93; 100 and 110 |
| Reno in place of BBR | Nothing. We had suspected BBR's pacing timers. |
| No yield after a send to another host | Nothing beyond noise |
| Lanes that sleep while their cores are scarce | A crowd of eight took 5.07 times native, against 4.56 with polling and 4.75 before it. |
| Lanes that never poll | A miss took 192 and 210 µs, and **more** processor time, 566 and 601 µs, since the thread and its server spin meanwhile. |

## What is left

- **Deep.** A third of the switch's core is still the receivers' work, which another machine would do for itself. Without it an operation would take 2.9 µs. The switch sends 0.18 packets for each, close to one for each 64 KiB and its acknowledgement.
- **Thin.** We first blamed the tasks' host, where each request wakes a task and a relay. But with 13 cores there, and not 5, the rate stayed at 107 (93–111). The switch sends 0.65 packets for each operation,
  which accounts for most of its time. So the next thing to try is a relay that holds requests back while its trunk has many in flight.
- **One miss** is four hops of 10 µs, about 17 µs in the pager, and waits behind evictions. Its processor time is its length times the five threads that poll. So 50 µs and 100 µs of processor time cannot both be had where a wake-up costs this much.
- **The 3 ms tail** shows only with four faulting threads, which spin beside their servers and the evictor on five cores. One thread's p99 on the same links is 0.3 ms. It is about one time slice, so we put it down to a server that loses its core, but we did not trace it. It fell to 1.4 to 2.6 ms with shorter misses.

## Against the targets

These are whole builds against 1f194d9, in turns, so they include the pager's own gains. The rows from 32 quiet cores are at 39a9a477 on Linux 6.18, and the others at 2869a38c on a busy machine.
[A later entry](../measurements/the-targets-between-hosts.md) has newer figures, and what else was tried.

| What | 1f194d9 | Now | Target |
| --- | --- | --- | --- |
| A switch core, deep · thin, thousands a second | 129 · 25 | 201 · 101 | 300 · 200: missed |
| One miss, mean · processor time, µs | 129 · 533 | 80 · 469 | 50 · 100: missed |
| 32 quiet cores, ten pipelines, millions a second | 1.15 at a p99 of 3.7 ms | 1.42 at 3.3 ms | 2 at 2 ms: missed |
| The same with twelve pipelines | | 1.67 and 1.63 at 3.7 ms | |
| Varnish at 25% and `--scale 0.1`, times native, one run on each machine | 3.65, 3.01 | 2.87, 2.36 | Half: missed |
| Tarantool | 20.6, 15.6 | 15.4, 16.4 | |
| DataFusion | 16.3, 17.7 | **17.6, 18.7** | |
| Eight of Varnish and DataFusion at 50% on eight quiet cores, four runs | 5.67 (4.76–5.72) | 4.73 (4.01–4.75) | |

The Go build gave no figure in the time allowed. DataFusion has half as many faults as it had, and each takes twice as long.

The rack's rate follows the switch's cores, at 140 thousand each, so 2 M would take about fifteen, and more than 32 in all. Its p99 is mostly the wait among 2,560 requests in flight.

On one host, `bench pages --scattered` now gives 3.41 M (3.34–3.75) on 16 cores, against 2.58 (2.51–2.65). Nothing here touched that path, so we credit [direct access](direct-access.md).
On 32 cores whose hypervisor was holding them back, three runs gave 1.0, 1.8 and 2.9 M, against 0.8, 1.2 and 1.8, which shows little.

## On bad links

`check-bad-links.py` kills a memory blade, the active switch and a processor blade under load. Three runs at 2869a38c, on shared cores at 30 to 50 thousand operations a second, broke no promise, and no other blade died.

| Packets lost · altered | Delay to one host | Longest stall, s |
| --- | --- | --- |
| 1 in 500 · 1 in 10,000 | | 0.6 |
| The same | 2 ms each way | 2.0 |
| 1 in 100 · 1 in 3,000 | | 1.3 |

An earlier run had one needless takeover, probably because an altered packet closed the link between the switches. Ninety seconds of `hosts-chaos.py` also kept every promise that it tested.
