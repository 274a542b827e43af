# Every target at one commit

Commit aa8779d2 was measured against the released 1f194d9 and against swap, with `testing/bench/figures.py`. No run gave a wrong answer.

**A full host's slowdown has halved, from 5.11 to 2.44, and for the held-out jobs it fell from 8.42 to 3.60.** Swap gives about 6 and 7 when it kills no tenant.
The target of 2.5 is met only just: one run gave 2.51, the best had a slow native crowd, and eight tenants through the gate on an overloaded machine gave 2.66. **Most other targets are missed.**

## What is worse than at 1f194d9

| What | 1f194d9 | aa8779d2 |
| --- | --- | --- |
| A rebuild at light · full load, GiB/s | 2.7 · 1.0 | 1.0 · 0.60, with a lower p99 for tenants at full load |
| Placed pages on sockets, M a second | 5.3 | 4.3 |
| An idle rack's cores | 0.16 | 0.22 |
| The longest stall when a blade · the switch is killed, ms | 18 · 36 | 27 · 42 |
| The longest read while a blade is silent, ms | 23 | 32 |
| Kill to last notice for 3,000 library tasks, ms | 26 | 32 |

The held-out jobs gained nothing from the latest tuning to `others`. One run of 70d4aa69 gave 3.44 with 421,000 faults, against 3.60 with 550,000 now. They were timed, and never profiled.

## The targets

Cells are medians, unless they list two runs. † is from the overloaded machine.

| What | 1f194d9 | aa8779d2 | Target | Verdict |
| --- | --- | --- | --- | --- |
| Nothing remote: git · `grep` · short processes · a server † | 3.0 · 3.8 · 2.8 · 5.7 | 1.31 · 1.06 · 0.95 · 1.22 | 1.1 each | Met for two, within much noise |
| **A full host of `others` at 50%** | 5.11 | **2.44** | 2.5 | **Met, at the edge** |
| The default crowd at 50 · 75% | 13.0 · 7.4 | 6.5 · 3.9 | 3.0 · 2.2 | Missed |
| Processor µs for a fault on a full host | 243 | 162 | 30 | Missed |
| `others` alone at 25 · 75% | 5.1 · 1.63 | 3.7 · 1.53 | 2.2 · 1.2 | Missed |
| Their processor time | 16 · 3.1 | 7.8 · 2.4 | 4 · 1.5 | Missed |
| clang · rustc at 25% | 9.2 · 5.9 | 2.8 · 3.8 | 3 | Met · missed |
| A cache's p99 with no fault · a blade's death, ms | 48 · 324 | 34 · 218 | 5 · 20 | Missed |
| A query's stalled share under `--local auto` | 64% | 18% | 10% | Missed |
| DRAM at 25% · all local again | 2.25 · 3.0 | 0.87 · 1.01 | 0.9 · 1.2 | Met |
| Thousands a second for a switch core: deep · thin | 132 · 30 | 187 · 85 | 300 · 200 | Missed |
| A rack between hosts | 1.10 M at 4.0 ms | 1.25 M at 4.5 ms | 2 M at 2 ms | Missed |
| A miss between hosts: mean · processor µs | 124 · 510 | 88 · 494 | 50 · 100 | Missed |
| `others` between hosts at 25% | 10.3 | 7.7 | Half | Missed |
| 1,800 idle programs † | | 5.3 threads each, 0.40 cores | 3 threads, and 1 core for 10,000 | Threads missed |
| 1,800 programs wake together † | | 6.3 | 1.3, for 3,000 | Missed |
| Last notice of 10,000 on 28 · five cores, ms | 33 · 1,926 | 28 · 172 | 50 in 20 runs · 150 | Met in three runs · missed |
| Kill to last notice, 3,000 programs, ms | 69 and 109 | 82 | 50 | Missed |
| A blade is 1 · 20 ms slow, after 2 s | 23 · 5.6 | 1.54 · 1.34 | 1.5 | Just missed · met |
| A rebuild at light · full load, GiB/s | 2.7 · 1.0 | 1.0 · 0.60 | 5 · 2 | Missed, and worse |
| The switch is killed · silent, ms | 36 · 135 | 42 · 139 | 40 · 139 | Just missed · just met |
| The 10,000th `create` over the first | 6.9 | 1.0 | 1.5 | Met |
| A mount: reads · `fsync` · bulk writes | 0.06 · 0.19 · 0.23 | 0.61 · 0.20 · 0.20 | 0.7 · 0.35 · 0.45 | Missed |
| Placed pages in shared memory · on sockets, M | 8.1 · 5.3 | 8.7 · 4.3 | Keep | Kept · lost |
| Scattered pages | 2.4 M at 15 ms | 2.7 M at 14 ms | 3.7 M at 3.4 ms | Kept, not won back |
| Flushed writes: 64 writers · one | 19,300 · 1,320 | 20,300 · 1,440 | 25,000 · 2,400 | Kept, not won back |
| Local memory over the cap | 1.04 to 1.05 | 1.03 to 1.05 † | Keep | Kept |
| `run -- true`, ms · an idle rack's cores | 12 · 0.16 | 13 · 0.22 | 14 · 0.15 | Kept · lost |
| A tenant of 18 GiB at 25% | 8.4 | 6.7 | Linear costs to 24 GiB | Only this size was run |

Not measured: javac, the end of the default crowd's last tenant, and a rebuild of 10 GiB or more. This one moves about 3 GiB.
[10,000 programs](ten-thousand-programs.md) need more process ids than one machine had.

## Method

[The manual](../../docs/performance.md) describes each benchmark. Both binaries ran under the new scripts. There was time for three pairs only in the first group.

| Group | Machines | Conditions |
| --- | --- | --- |
| In turns | One of 32 cores, AMD family 25, Linux 6.18 | The commits alternated, and runs are in order. The cores waited for their host for 15, 2 and **1,128 s** under 1f194d9, and 13, 2 and **429 s** under aa8779d2. So the third pair is disturbed. |
| Apart | Several of that kind | 1f194d9 had all 32 cores to itself. aa8779d2 ran two benchmarks at a time on 16 cores each, with `dram/cache` beside them, except for `notices` and `hosts/9000`. Its runs are sorted. |
| Through the gate | Eight cores of family 26, Linux 7.3 | Tests ran on other cores, at load averages of up to 500. aa8779d2 had no link-time optimization. 1f194d9 has no gate, and is traced in every row. |

## Swap

A killed tenant is one that failed under its cgroup's limit. That limit also counts file cache, which Fatewire's cap does not. The rows with one run are from another machine of the same kind.

| Jobs | Slowdown in each run |
| --- | --- |
| A full host of `others` | One killed · one killed · 5.95, and 6.09 on another machine |
| Of `fresh` | 6.96 · 7.21 · one killed, and 7.05 on another machine |
| The default crowd at 50% | Two unfinished and one killed |
| At 75% | 15.2 |
| `others` alone at 25% | Three killed, and DataFusion 15.6 |
| At 75% | 2.34 |

## Runs that failed

None was repeated to replace it.

| Run | What happened |
| --- | --- |
| The third `faults/stalls` of aa8779d2 | After the silent switch, the script took that switch for exited, and `start` refused since it was running. The script probably met the switch as it started afresh by itself. That was not proven, and the last fault has no figure. |
| The third `notices/3000` of 1f194d9 | Its programs had not started after 30 s, with the cores held back. |
| The second `dram/cap` † | Go was still paging at the limit of 30 times native, with 0.4 cores for it and its pager. |
| Two of three wakes † | One passed a limit of three minutes, of which starting took two. In the other, the machine's threads grew by over 16,384 as all woke, and the script ended it. |
| `dram/cache` on that machine's shared cores | One run passed its limit of five minutes. The other two gave 1.09 and 0.99 with a quarter local, so **that target needs idle cores**. |

## What rehearsing found

At 70d4aa69, `run -- true` took 191 ms on a fresh rack with no gate, against 12 at 1f194d9. The kernel's types were parsed before the gate was found to be impossible, which a8684b9f mended.
No machine with the gate could have shown it.

## Every run

### In turns

| What | 1f194d9 | aa8779d2 |
| --- | --- | --- |
| `figures.py host/others`: slowdown | 5.41 · 4.27 · 5.11 | 2.51 · 2.44 · 2.35 |
| Its native crowd, s | 7.3 · 7.7 · 6.8 | 7.3 · 6.7 · 9.3 |
| Thousands of faults | 2,848 · 2,548 · 2,777 | 1,820 · 1,817 · 1,571 |
| Processor µs for each | 275 · 239 · 243 | 162 · 131 · 176 |
| `figures.py host/fresh`: slowdown | 8.15 · 8.73 · 8.42 | 3.55 · 3.60 · 3.71 |
| Its native crowd, s | 3.9 · 3.3 · 3.3 | 3.8 · 3.7 · 4.2 |
| Thousands of faults | 2,599 · 2,866 · 2,624 | 548 · 567 · 550 |
| Processor µs for each | 280 · 277 · 278 | 381 · 372 · 433 |
| `figures.py host/default` at 50%: slowdown | 13.00 · 12.26 · 13.28 | 6.89 · 6.50 · 6.04 |
| Processor µs for a fault | 247 · 223 · 222 | 134 · 130 · 145 |
| At 75%: slowdown | 7.84 · 6.43 · 7.38 | 4.26 · 3.89 · 3.61 |
| Processor µs for a fault | 289 · 238 · 243 | 151 · 140 · 159 |
| `pages/shared`, placed: M a second | 7.50 · 8.14 · 8.58 | 8.88 · 8.74 · 8.70 |
| p99, ms | 1.0 · 0.9 · 0.9 | 0.9 · 1.0 · 0.9 |
| Scattered: M a second | 2.42 · 2.44 · 2.28 | 2.68 · 3.16 · 2.58 |
| p99, ms | 14 · 15 · 17 | 16 · 12 · 14 |
| `pages/sockets`, placed: M a second | 4.61 · 5.33 · 5.32 | 4.33 · 4.47 · 4.10 |
| p99, ms | 1.6 · 1.4 · 1.5 | 1.6 · 1.6 · 1.8 |
| Scattered: M a second | 1.97 · 1.97 · 2.23 | 1.86 · 2.12 · 1.68 |
| p99, ms | 18 · 19 · 16 | 19 · 18 · 20 |
| `pages/nbd`: M a second | 1.59 · 1.65 · 1.63 | 1.67 · 1.89 · 1.59 |
| `disk/volumes`: flushed writes a second, 64 writers | 18,084 · 19,621 · 19,256 | 20,273 · 21,604 · 9,879 |
| One writer | 1,209 · 1,323 · 1,504 | 1,440 · 1,505 · 1,138 |
| Bulk writes, MiB/s | 678 · 622 · 762 | 624 · 703 · 571 |
| Bulk reads, MiB/s | 930 · 1,179 · 1,182 | 1,084 · 1,055 · 1,037 |
| `local/start`: `run -- true`, ms | 15.2 · 12.2 · 12.2 | 13.3 · 11.6 · 15.4 |
| An idle rack's cores | 0.18 · 0.15 · 0.16 | 0.22 · 0.20 · 0.22 |
| `local/container`, ms | | 81 · 85 · 93 |
| The same with runc | | 32 · 30 · 60 |
| `faults/stalls`, ms: no fault | 20 · 19 · 41 | 25 · 16 · 21 |
| A blade is killed | 18 · 21 · 18 | 26 · 27 · 271 |
| The switch is killed | 34 · 36 · 36 | 42 · 40 · 131 |
| The switch is silent | 135 · 134 · 287 | 139 · 139 · 156 |
| The switch and the leader are silent | 191 · 192 · 371 | 200 · 197 |
| A blade is silent | 1,011 · 1,011 · 1,061 | 1,002 · 1,011 · 1,174 |
| Its reads | 20 · 23 · 34 | 32 · 30 · 32 |
| `faults/cache`, p99 in ms: no fault | 23 · 48 · 1,182 | 6.4 · 34 · 946 |
| A blade is killed | 324 · 24 · 1,466 | 218 · 62 · 1,030 |
| The switch is killed | 333 · 83 · 1,294 | 47 · 37 · 795 |
| `notices/3000`, library tasks: ms from the declaration | 9.3 · 7.4 · 18 | 14 · 11 · 12 |
| From the kill | 26 · 26 · 44 | 32 · 29 · 35 |
| Programs: from the declaration | 26 · 16 | 20 · 22 · 38 |
| From the kill | 109 · 69 | 80 · 82 · 137 |
| `hosts/1500`, thousands a second: deep | 132 · 132 · 91 | 187 · 227 · 164 |
| Thin | 31 · 30 · 27 | 85 · 107 · 75 |
| NBD | 170 · 144 · 143 | 207 · 234 · 160 |
| One miss: mean µs | 118 · 124 · 171 | 88 · 74 · 114 |
| Processor µs | 475 · 510 · 668 | 494 · 430 · 598 |
| `hosts/rack`: M a second | 1.10 · 1.15 · 0.61 | 1.25 · 1.30 · 0.90 |
| p99, ms | 4.0 · 3.7 · 11.9 | 4.5 · 3.9 · 7.5 |
| `rebuild/light`: GiB/s | 2.7 · 2.9 · 1.7 | 1.0 · 1.2 · 0.85 |
| Tenants' p99, ms | 0.62 · 0.47 · 13 | 0.93 · 0.44 · 8.6 |
| Over their p99 before | 3.8 · 0.33 · 2.1 | 4.8 · 2.9 · 1.4 |
| `rebuild/full`: GiB/s | 1.2 · 1.0 · 0.57 | 0.60 · 0.69 · 0.58 |
| Tenants' p99, ms | 3.5 · 5.9 · 107 | 2.3 · 0.76 · 17 |
| Over their p99 before | 10 · 19 · 0.79 | 8.7 · 3.1 · 2.8 |

### Apart

| What | 1f194d9 | aa8779d2 |
| --- | --- | --- |
| `alone/others` at 25%: Varnish | 1.78 · 1.70 | 1.35 · 1.44 · 1.50 |
| Tarantool | 7.94 · 6.80 | 4.96 · 5.27 · 6.08 |
| A Go build | 8.09 · 7.31 | 4.35 · 5.19 · 5.36 |
| DataFusion | 6.00 · 7.54 | 4.50 · 4.72 · 5.20 |
| Processor time: Varnish | 4.3 · 4.7 | 2.4 · 2.5 · 2.6 |
| Tarantool | 43 · 46 | 17 · 19 · 22 |
| A Go build | 21 · 19 | 5.6 · 6.6 · 7.3 |
| DataFusion | 11 · 25 | 11 · 12 · 13 |
| At 75%: Varnish | 1.23 · 1.25 | 0.98 · 1.09 · 1.27 |
| Tarantool | 2.33 · 2.62 | 2.07 · 2.13 · 2.62 |
| A Go build | 1.39 · 1.48 | 1.45 · 1.53 · 1.77 |
| DataFusion | 1.79 · 1.45 | 1.52 · 1.53 · 1.56 |
| Processor time: Varnish | 2.0 · 2.2 | 1.5 · 1.6 · 1.8 |
| Tarantool | 9.6 · 12.5 | 6.1 · 6.3 · 7.5 |
| A Go build | 2.2 · 2.1 | 1.6 · 1.7 · 2.1 |
| DataFusion | 1.7 · 1.9 | 1.8 · 1.9 · 2.1 |
| `alone/builds`: clang | 9.22 | 2.74 · 2.81 · 3.05 |
| Its processor time | 50 | 3.0 · 3.2 · 3.4 |
| rustc | 5.94 | 2.73 · 3.83 · 3.93 |
| Its processor time | 23 | 2.5 · 3.1 · 3.3 |
| `alone/large` | 8.37 | 6.73 |
| `alone/miss`, µs: mean | 75 · 74 · 88 | 29 · 31 · 32 |
| p50 | 31 · 31 · 35 | 15 · 16 · 17 |
| p99 | 1,103 · 1,228 · 1,561 | 404 · 425 · 441 |
| Processor time | 295 · 290 · 334 | 73 · 77 · 82 |
| `alone/auto`: slowdown | 3.56 · 4.05 · 4.17 | 1.00 · 1.01 · 1.05 |
| Stalled, % | 64.3 · 64.0 · 62.2 | 17.9 · 18.3 · 18.4 |
| `alone/pgbench` at 50%: reads | 3.23 · 2.60 · 2.73 | 2.05 · 2.28 · 2.42 |
| TPC-B | 1.88 · 1.56 · 1.75 | 1.40 · 1.66 · 1.92 |
| At 25%: reads | 5.43 · 4.24 · 4.49 | 3.50 · 3.64 · 3.65 |
| TPC-B | 2.50 · 2.17 · 2.14 | 1.73 · 1.86 · 2.04 |
| `dram/cache`: a quarter local | 2.25 | 0.86 · 0.87 · 0.88 |
| All local again | 3.00 | 1.01 · 1.01 · 1.01 |
| `hosts/9000`, thousands a second: deep | 141 · 105 · 95 | 199 · 205 · 231 |
| Thin | 35 · 30 · 23 | 91 · 104 · 105 |
| NBD | 156 · 131 · 121 | 225 · 239 · 241 |
| `hosts/others`: Varnish | 2.43 | 1.96 |
| Tarantool | 21.7 | 16.1 |
| A Go build | 15.3 | 10.1 |
| DataFusion | 13.7 | 11.1 |
| `disk/mounts`: bulk writes, MiB/s | 301 · 307 · 240 | 194 · 272 · 439 |
| Over the host's | 0.23 · 0.24 · 0.22 | 0.15 · 0.20 · 0.32 |
| Reads, 32 deep | 4,142 · 4,837 · 4,202 | 37,701 · 39,061 · 39,279 |
| Over the host's | 0.06 · 0.06 · 0.06 | 0.45 · 0.61 · 0.64 |
| `fsync` by 16 writers | 3,631 · 3,180 · 3,059 | 2,793 · 2,870 · 4,563 |
| Over the host's | 0.23 · 0.18 · 0.19 | 0.19 · 0.20 · 0.27 |
| `faults/slow`, by 1 ms: the first 2 s | 32 · 21 · 17 | 4.6 · 6.8 · 18 |
| The next 2 s | 35 · 23 · 19 | 1.14 · 1.54 · 1.85 |
| By 20 ms: the first 2 s | 13 · 5.0 · 4.8 | 3.6 · 3.9 · 5.6 |
| The next 2 s | 9.7 · 5.6 · 5.4 | 1.25 · 1.34 · 1.80 |
| `notices/10000`: ms from the declaration | 45 · 33 · 31 | 25 · 28 · 41 |
| From the kill | 136 · 91 · 87 | 68 · 76 · 90 |
| `notices/five-cores`: from the declaration | 1,664 · 2,272 · 1,926 | 147 · 172 · 183 |
| From the kill | 1,708 · 2,325 · 1,978 | 186 · 216 · 226 |
| `size/creates`, ms: the first | 8.3 | 8.0 · 8.3 · 8.4 |
| The 10,000th | 57.4 | 8.0 · 8.3 · 8.5 |

### Through the gate

| What | 1f194d9 | aa8779d2 |
| --- | --- | --- |
| `figures.py host/others`, 8 tenants: slowdown | 5.90 · 5.48 · 3.64 | 2.66 · 3.12 · 2.65 |
| Its native crowd, s | 6.3 · 5.8 · 9.8 | 6.6 · 4.8 · 6.0 |
| Processor µs for a fault | 246 · 240 · 228 | 137 · 142 · 132 |
| `local/calls`: git | 3.00 · 2.65 · 3.06 | 1.04 · 1.37 · 1.31 |
| `grep -r` | 3.72 · 3.84 · 3.75 | 0.76 · 1.06 · 1.20 |
| Short processes | 2.53 · 2.86 · 2.82 | 1.08 · 0.95 · 0.90 |
| A thread for each connection | 4.49 · 5.86 · 5.66 | 1.86 · 1.03 · 1.22 |
| Traced: git | 2.09 · 2.03 · 3.01 | 1.72 · 2.61 · 2.43 |
| `grep -r` | 4.03 · 3.69 · 3.96 | 0.77 · 1.01 · 1.10 |
| Short processes | 2.78 · 2.62 · 2.73 | 1.88 · 1.64 · 1.57 |
| A thread for each connection | 4.79 · 5.73 · 5.32 | 7.01 · 2.89 · 5.94 |
| `local/start`: `run -- true`, ms | | 25 · 26 · 39 |
| An idle rack's cores | | 0.29 · 0.32 · 0.35 |
| `local/container`, ms | | 210 · 264 · 725 |
| The same with runc | | 86 · 96 · 317 |
| `alone/auto`: slowdown | | 1.05 · 1.25 · 7.35 |
| Stalled, % | | 17.7 · 18.6 · 37.7 |
| `dram/cap`: Go | | 1.05 · 1.05 |
| memcached | | 1.03 · 1.03 · 1.04 |
| Redis | | 1.03 · 1.04 · 1.05 |
| `size/programs`, 1,800 idle: cores, with the rack's | | 0.40 · 0.33 · 0.43 |
| Threads beside each | | 5.3 · 5.3 · 5.3 |
| Waking together, over in turns | | 6.3 |
