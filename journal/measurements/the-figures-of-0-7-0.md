# The figures of 0.7.0

Commit e32e5490 took turns with the release 0.6.0 (5d746d2a), on four 32-core machines with Linux 6.18, where programs were traced. No run gave a wrong answer, and no sample of a crowd's memory passed its pool.
Later commits of 0.7.0 fix bugs, and were not measured. One of them gives each pooled task about 1 MiB less paged memory.

**The pool halves the untuned crowd's slowdown, from 3.70 to 1.87, which meets the target of 2.0 in two runs of three.** Stalls between hosts meet their targets where they were timed.
**The worst tenant of `others`, a lone program, the rack's rate between hosts and the miss do not, and a miss on one host [has got slower](#what-is-worse).** `fresh` had been timed [once before](the-pool-halfway.md) with a pool, and was never profiled.

## The targets

Cells are medians, unless they say otherwise. [The manual](../../docs/performance.md) has the method.

| What | 0.6.0 | e32e5490 | Target | Verdict |
| --- | --- | --- | --- | --- |
| **Untuned, at 50%: once · looping** | 3.70 · 3.53 | **1.87 · 1.93** | 2.0 | **Met**, though one run of each was above it |
| Untuned, at 25% | 7.38 | 2.93 | Half | Met |
| Untuned, between hosts | 6.75 | 2.13 | 2.6 | Met |
| `others`: once · looping | 2.29 · 2.58 | 1.38 · 1.53 | 1.4 · 1.7 | Met, though one run of each was above it |
| Its worst tenant | 2.7 · 4.1 | 2.4 · 4.1 | 2.2 · 2.5 | **Missed** |
| Untuned and alone at 25% · its build | 6.1 · 11.7, in one run | 6.3 · 10.2 | 3.0 · 5 | **Missed** |
| A walk of a half-remote heap | | | 3 | Not measured |
| A paced cache's p99, ms | 8.2 | 7.9 | 10 | Met |
| Many calls and nothing remote, in a container | | Not measured. Outside one, 0.94 to 1.22 through the gate and 1.0 to 4.1 traced. | 1.1 | **Missed**, since containers are traced |
| The switch's host loses power, s: beside a busy task · with 260 idle ones | 4.1 · 10.1 | 1.14 · 1.1 | 1.2 | Met, but not timed at the peak rate |
| The same for a task with no copy there | 0.23 | 0.16, and 0.23 under load | 0.3 | Met |
| The stall beyond a cut of 0.3 · 0.6 s | 0.16 · 0.42 | 0.03 · 0.04 | 0.1 | Met |
| Regular flaps of the switch's host · the tasks', s | 20 · 24, and once a region was lost | 0.3 · 0.6 | 1.5 | Met. Random faults [on separate machines](half-a-terabyte-on-real-machines.md) stalled for up to 5 s. |
| A connection goes silent · new ones are dropped | 60 s · over 40 s | About 1 s · the program ran | 0.5 s | Not shown: the scripts are too coarse |
| A crash of 8 · 100 GiB is declared, ms | 361 | 4 · 8 | 50 | Met, but 500 GiB was not tried |
| The stall at a discard of 100 GiB, ms | | 23 | 100 | Met |
| At a fork of 256 GiB | | | Twice native | Not measured |
| Kill to last notice, 3,000 programs, ms | 77 | 61 | 50 | **Missed** |
| A rack between hosts | 1.23 M at 4.0 ms | 1.55 M at 3.2 ms | 2 M at 2 ms | **Missed**. Real programs' pages were not tried, and compressible ones gave 1.36 M. |
| A miss between hosts, µs | 88 | 89 | 60 | **Missed** |
| A rebuild from one · four · eight sources, GiB/s | 0.8 · 0.9 · 1.0 | 1.8 · 2.1 · 3.2 | 2, and growing | Met from four in namespaces. **Missed** on separate machines, at 0.11 to 0.27. |
| DRAM at 25%: random data with a copy on disk · JSON in DRAM | | 1.06 · 0.89 | 1.05 · 0.7 | **Just missed**. JSON was not tried with a copy on disk. |
| Checked data in one rack | | [Its own entry](half-a-terabyte-on-real-machines.md) | 512 GiB | See there |
| A move's pause with 2 · 32 GiB, s | | 0.22 · 0.62 | 0.3 · 0.5 | Met · **missed** |

No miss was profiled at this commit. Earlier profiles and designs are in the entries on [a short pool](where-a-short-pools-time-goes.md), [turns](../decisions/tasks-take-turns.md#what-it-costs), [tenants](what-is-left-of-the-tenants-targets.md) and [hosts](the-targets-between-hosts.md).

## What was to be kept

| What | Published for 0.6.0 | 0.6.0 here | e32e5490 | Verdict |
| --- | --- | --- | --- | --- |
| Placed pages in shared memory · on sockets, M a second | 8.7 · 4.3 | 7.90 · 4.24 | 7.99 · 4.03 | Kept · 5% lower, within the range |
| Flushed writes a second: 64 writers · one | 20,000 · 1,400 | 17,960 · 1,372 | 17,681 · 1,389 | Kept |
| Local memory over a fixed cap | 1.0 to 1.05 | | 1.03 to 1.05 | Kept |
| The switch crashes · goes silent, ms | 42 · 139 | 45 · 140 | 41 · 142 | Kept |
| Declaration to the last of 10,000 notices, ms | 28 | 33 | 41 | **Worse** in five pairs of six |
| `run -- true`, ms | 13 | 14.3 | 15.0 | **Worse** in five pairs of six |
| 1,800 idle programs, cores | 0.4 | | | Not measured, since it needs the gate and a quiet machine |

## What is worse

These medians lie outside the range of 0.6.0's runs. No cause was looked for.

| What | 0.6.0 | e32e5490 |
| --- | --- | --- |
| chDB · DataFusion in a looping crowd, under a fixed cap and in the pool | 2.91 · 2.26 | 4.05 · 3.23 |
| Scattered pages on sockets, M a second | 1.82 | 1.69 |
| **A miss on one host, µs: mean · p99**, in three pairs | 37 · 485 | **48 · 852** |
| A miss between hosts: p99, µs | 262 | 390 |
| The call that forks 8 GiB, ms | 95 | 131 |
| Bulk writes to a volume, MiB/s | 546 | 507 |
| Tenants' p99 during a rebuild between hosts from four · eight sources, ms | 1.7 · 1.8 | 2.5 · 3.8 |

## Runs that failed

Three of the first six runs of `faults/stalls`, two of them of e32e5490, ended before the last fault: the script started a deposed switch that was already running again. It now allows for that, and six more runs finished.
The hypervisor took cores away during the second pair, and around the second `disk/volumes`. Those runs are kept.

## Every run

Runs are in order. Crowds' runs alternated, with the pool first.

| Crowd | Slowdown | The worst tenant | A cache's p99, ms | The highest sample, MiB | Processor time |
| --- | --- | --- | --- | --- | --- |
| `fresh`, pool | 2.17 · 1.87 · 1.64 | 3.40 · 2.72 · 2.23 | 17 · 12 · 8.6 | 1,326 · 1,319 · 1,319 | 2.35 · 1.98 · 1.76 |
| 0.6.0 | 4.28 · 3.53 · 3.70 | 7.91 · 6.81 · 7.04 | 49 · 33 · 37 | 1,358 · 1,357 · 1,356 | 5.19 · 4.44 · 4.60 |
| Looping, pool | 1.93 · 1.91 · 2.09 | 3.98 · 4.86 · 4.33 | 14 · 16 · 18 | 1,340 · 1,336 · 1,344 | 2.05 · 1.94 · 2.25 |
| 0.6.0 | 3.62 · 3.45 · 3.53 | 9.39 · 9.49 · 9.55 | 31 · 27 · 28 | 1,384 · 1,385 · 1,385 | 4.90 · 4.78 · 4.83 |
| At 25%, pool | 2.93 · 2.92 · 2.96 | 3.66 · 3.87 · 4.02 | 4.6 · 13 · 13 | 667 · 660 · 649 | 3.18 · 3.33 · 3.21 |
| 0.6.0 | 7.38 · 7.76 · 7.33 | 14.5 · 14.9 · 13.8 | 62 · 76 · 77 | 671 · 672 · 673 | 12.0 · 12.4 · 11.7 |
| Between hosts, pool | 2.27 · 1.99 · 2.13 | 2.74 · 2.48 · 2.53 | 33 · 24 · 15 | 1,339 · 1,335 · 1,349 | 2.53 · 2.32 · 2.41 |
| 0.6.0 | 6.79 · 6.48 · 6.75 | 13.7 · 13.3 · 13.5 | 73 · 63 · 59 | 1,380 · 1,380 · 1,378 | 10.2 · 9.59 · 9.95 |
| `others`, pool | 1.38 · 1.42 · 1.36 | 2.40 · 2.44 · 2.33 | 13 · 15 · 15 | 1,770 · 1,777 · 1,771 | 1.43 · 1.38 · 1.35 |
| 0.6.0 | 2.48 · 2.28 · 2.29 | 2.90 · 2.64 · 2.74 | 67 · 62 · 48 | 1,809 · 1,807 · 1,808 | 2.85 · 2.65 · 2.75 |
| Looping, pool | 1.53 · 1.80 · 1.52 | 3.66 · 4.35 · 4.12 | 18 · 33 · 25 | 1,774 · 1,772 · 1,792 | 1.51 · 1.76 · 1.51 |
| 0.6.0 | 2.52 · 2.58 · 2.60 | 4.08 · 3.94 · 4.16 | 368 · 263 · 383 | 1,819 · 1,820 · 1,819 | 2.60 · 2.66 · 2.65 |
| With the paced cache, pool | 1.56 · 1.58 · 1.64 | 3.69 · 4.03 · 3.88 | 7.9 · 8.5 · 7.2 | 1,946 · 1,932 · 1,925 | 1.56 · 1.57 · 1.60 |
| 0.6.0 | 2.55 · 2.55 · 2.65 | 4.38 · 4.22 · 4.82 | 9.8 · 8.2 · 7.4 | 1,981 · 1,980 · 1,979 | 2.55 · 2.59 · 2.66 |
| `steady`, pool | 1.32 · 1.20 · 1.19 | 2.14 · 1.93 · 1.86 | 3.4 · 2.5 · 2.1 | 1,615 · 1,615 · 1,618 | 1.57 · 1.38 · 1.35 |
| Three more | 1.23 · 1.40 · 1.37 | 1.95 · 2.17 · 2.21 | 2.4 · 2.7 · 3.1 | 1,611 · 1,621 · 1,606 | 1.43 · 1.45 · 1.42 |
| `dense`, pool | 1.15 | 1.42 | 2.7 | 2,534 | 1.29 |

The JVMs of `steady` now warn on stderr, and none of its 96 answers differed. That fits the [guess about the one that did](the-pool-with-turns.md#one-answer-differed), and does not prove it.

| What | 0.6.0 | e32e5490 |
| --- | --- | --- |
| `alone/fresh`: HAProxy | 5.96 | 6.33 · 6.47 · 8.61 |
| Erlang | 3.68 | 4.65 · 3.74 · 3.99 |
| An OCaml build | 11.7 | 9.54 · 10.5 · 10.2 |
| chDB | 5.38 | 5.50 · 6.03 · 5.74 |
| `alone/miss`, µs, with the last three paired: mean | 38 · 37 · 37 | 42 · 41 · 43 · 56 · 47 · 48 |
| p99 | 485 · 449 · 499 | 672 · 677 · 692 · 896 · 807 · 852 |
| `local/start`, ms | 14.3 · 15.0 · 14.6 · 14.2 · 13.4 · 13.6 | 16.3 · 14.5 · 16.7 · 15.0 · 15.0 · 14.4 |
| An idle rack's cores | 0.24 · 0.21 · 0.22 · 0.22 · 0.23 · 0.22 | 0.26 · 0.23 · 0.28 · 0.22 · 0.23 · 0.22 |
| `dram/disk` at rest: both copies in DRAM | | 1.88 · 1.85 |
| One on disk | | 1.056 · 1.072 |
| The program's slowdown: both in DRAM | | 2.24 · 2.34 |
| One on disk | | 2.31 · 2.68 |
| `pages/shared`, M a second: placed | 7.90 · 7.86 · 8.01 | 7.99 · 8.23 · 7.75 |
| Scattered | 2.76 · 2.55 · 2.30 | 2.63 · 2.55 · 2.56 |
| `pages/sockets`: placed | 3.88 · 4.54 · 4.06 · 4.23 · 4.34 · 4.25 | 3.66 · 4.07 · 3.76 · 3.98 · 4.33 · 4.29 |
| Scattered | 1.81 · 1.85 · 1.82 · 1.82 · 1.79 · 1.77 | 1.65 · 1.87 · 1.61 · 1.67 · 1.71 · 1.71 |
| `disk/volumes`: flushed writes, 64 writers | 17,382 · 19,925 · 17,960 | 19,219 · 6,901 · 17,681 |
| One writer | 1,195 · 1,465 · 1,372 | 1,452 · 943 · 1,389 |
| Bulk writes, MiB/s | 533 · 591 · 546 | 670 · 507 · 502 |
| Bulk reads | 881 · 1,000 · 1,133 | 976 · 885 · 830 |
| `hosts/rack`: M a second | 1.12 · 1.37 · 1.23 | 1.55 · 1.45 · 1.56 |
| p99, ms | 4.8 · 3.9 · 4.0 | 3.1 · 3.8 · 3.2 |
| `hosts/rack-compressed`: M a second | | 1.42 · 1.36 · 1.28 |
| `hosts/1500`, thousands a second: deep | 192 · 199 · 170 | 186 · 172 · 193 |
| Thin | 111 · 101 · 85 | 98 · 101 · 98 |
| NBD | 202 · 173 · 187 | 207 · 222 · 149 |
| One miss: mean µs | 88 · 84 · 104 | 89 · 78 · 111 |
| p99 | 262 · 258 · 343 | 390 · 264 · 451 |
| Processor µs | 488 · 471 · 570 | 430 · 390 · 527 |
| `rebuild/hosts`, GiB/s: one source | 0.81 · 0.85 · 0.75 | 2.14 · 1.84 · 1.84 |
| Four | 0.99 · 0.90 · 0.88 | 2.40 · 2.12 · 2.07 |
| Eight | 1.00 · 0.96 · 1.02 | 1.72 · 3.28 · 3.24 |
| `rebuild/light`, GiB/s | 1.2 | 1.2 |
| `rebuild/full` | 0.70 | 0.69 |
| `moves/2`, ms, three moves of one server | | 189 · 218 · 218 |
| CRIU alone | | 3,676 · 3,663 · 3,473 |
| `moves/32`, with values of 64 kB | | 648 · 616 · 603 |
| `faults/stalls`, ms: no fault | 21 · 39 · 24 · 216 · 23 · 24 | 26 · 105 · 20 · 21 · 16 · 11 |
| A blade is killed | 30 · 365 · 25 · 45 · 43 · 34 | 45 · 482 · 51 · 25 · 53 · 38 |
| The switch is killed | 45 · 75 · 43 · 54 · 45 · 44 | 43 · 453 · 41 · 40 · 41 · 41 |
| The switch is silent | 141 · 186 · 137 · 141 · 138 · 134 | 146 · 208 · 142 · 139 · 141 · 141 |
| So is the leader | 197 · 200 · 206 · 196 · 195 | 198 · 196 · 201 · 195 |
| A blade is silent | 1,011 · 1,267 · 1,011 · 1,007 · 1,023 · 990 | 1,011 · 1,393 · 994 · 1,007 · 1,007 · 1,011 |
| Its reads | 12 · 23 · 30 · 30 · 30 · 7.7 | 31 · 69 · 3 · 31 · 9.3 · 10 |
| `faults/cache`, p99 in ms: no fault | | 38 · 14 · 21 |
| A blade is killed | | 110 · 16 · 21 |
| The switch is killed | | 35 · 50 · 73 |
| `links/takeover`, ms | 226 · 222 · 232 | 155 · 164 · 229 |
| `links/takeover-busy`, at 40,000 a second | 232 · 235 · 229 | 234 · 231 · 167 |
| `links/cuts`: 300 ms | 554 · 457 · 461 | 329 · 329 · 315 |
| 600 ms | 1,019 · 1,233 · 1,002 | 625 · 638 · 638 |
| `one-bystander-makes-…`, s | 4.13 · 4.13 · 4.13 | 1.13 · 1.14 · 1.14 |
| `a-power-cut-stalls-…` | 10.1 · 10.1 · 10.1 | 1.1 · 1.1 · 1.1 |
| `short-cuts-in-a-row-…` | 21.8 · 20.1 · 20.1 | 0.3 · 0.3 · 0.3 |
| `a-flapping-link-…` | 22.6 · 23.6 · 23.6 | 0.6 · 0.6 · 0.6 |
| `heaps/8`, ms: a crash is declared | 353 · 361 · 437 | 7 · 4 · 4 |
| The stall at a discard | 296 · 333 · 314 | 5 · 4 · 4 |
| The stall at a fork | 95 · 97 · 64 | 20 · 4 · 131 |
| The fork itself | 95 · 98 · 89 | 111 · 148 · 131 |
| `notices/3000`, library tasks: ms from the declaration | 11 · 12 · 11 | 9.3 · 9.8 · 9.8 |
| From the kill | 29 · 34 · 29 | 27 · 28 · 26 |
| Programs: from the declaration | 18 · 24 · 18 | 21 · 25 · 19 |
| From the kill | 77 · 92 · 77 | 60 · 79 · 61 |
| `notices/10000`: from the declaration | 33 · 29 · 34 · 42 · 27 · 32 | 44 · 30 · 37 · 41 · 57 · 40 |
| From the kill | 84 · 84 · 87 · 123 · 74 · 74 | 125 · 85 · 85 · 121 · 136 · 108 |

Other benchmarks ran once, and the manual has their figures. `local/calls` first ran by mistake beside the whole test suite, and gave 1.23, 0.87, 1.04 and 1.13 through the gate.
