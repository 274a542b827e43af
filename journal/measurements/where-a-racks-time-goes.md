# Where a rack's time goes

## The questions

[One full host](where-a-full-hosts-time-goes.md) is bound by its own cores, and its switch takes a fourteenth of them. But a rack has 32 such hosts behind one switch, and one machine cannot hold their cores. So these need real machines:

1. When all 32 hosts are full at once, what binds: their own cores, the switch's cores, its link, or the round trip?
2. How many page operations a second does the rack carry, and what does a miss take then?
3. How long do the programs of all 32 stall when a memory host is lost under load, and how long is the rebuild?

The least that shows this is one rack: 32 small machines for programs, 16 for memory and two for the switches.

## The run

**On this network the rack waits for the switch's one link and for round trips, with the hosts' cores 71% idle. No answer was wrong, and no task failed.**

It ran once, at 3c01fb46, through the gate, on 50 virtual machines: 32 with 4 cores for programs, 16 with 2 for memory, and two with 8 for the switches, which had six pipelines and a `round_trip` of 10 ms.
**That is one rack of the full size's 24, with all of its processor and memory blades, but with 128 programs of 10,000, and 13 GiB remote of 6 TB.**

The machines were joined by tunnels, which use their cores, and whose speed varies between runs. Plain TCP from the switch's machine to the 32 had a round trip of **2.1 ms**, and carried **747 MB/s** in all.
Both are about 20 times worse than a data centre's network, so the slowdowns say little about one. Each limit below is bytes out of the switch over that rate, or two such round trips for a miss.

```sh
testing/hosts/check-machines.py watch                                     # on every machine
testing/bench/bench-tenants.py crowd --jobs others --scale 0.05 --limit 70 --dir DIR --account --begin-at TIME --record FILE
fatewire bench pages --size 16MiB --clients 2 --seconds 6 --warm-up 4s    # these three on each of the 32
testing/hosts/check-machines.py play --dir DIR --programs 2 --mib 256
```

Tarantool reserved 4 GiB in place of 32, which these machines refuse.

## 32 full hosts

Each host ran one tenant of each kind, half local under fixed caps. A tenant was stopped at 70 times its host's native build, which was 436 s at the least.

| Seconds: 50% · 90% · last | Native | On the rack | Limit |
| --- | --- | --- | --- |
| Started | | 0.55 · 0.62 · 0.71 | |
| Varnish | 1.9 · 2.3 · 2.6 | 93 · 102 · 104 | |
| DataFusion | 1.7 · 2.2 · 2.4 | 151 · 161 · 174 | |
| The Go build | 7.8 · 9.5 · 10.5 | 26 ended, from 425 to 564, and 6 were stopped | |
| Tarantool | 1.5 · 1.8 · 2.3 | 18 ended, from 527 to 579, and 14 were stopped | |
| All 128 | last 10.5 | 174 · not reached · **over 579** | 190, for the 142 GB of the first 470 s |
| Filling 64 programs with 16 GiB, a quarter local | | 104 · 116 · 117 | 34 |
| Checking every page of them | | 140 · 144 · 146 | 17 |

| % of the cores | Computing | Sending, in the tunnel | Disk | Taken by the hypervisor | Idle | MB/s out · in |
| --- | --- | --- | --- | --- | --- | --- |
| A full host, over the whole crowd | Programs 4, pagers 11 | 3 | 0 | 8 | 71 | 4.2 · 1.5 |
| The switch's machine, in its first 160 s | 59, with polling | 16 | 0 | 6 | 18 | 294 · 222 |
| A memory host, likewise | 7 | 8 | 0 | 9 | 74 | 6 · 11 |
| The switch's machine, during the fill | 57 | 16 | 0 | 5 | 20 | 295 · 184 |

The tenants' threads slept for pages for 94 to 98% of their time, and computed for 1 to 4%.

| A lone read, ms | Typical | Slowest 1% |
| --- | --- | --- |
| The limit | 4.2 | |
| On the idle rack, in five runs | 3.4 to 5.0 | 6.6 to 21 |
| Beside the crowd, in six runs | 16 to 29 | 27 to 82 |

**Why the last were last.** They had the longest chains of misses. Tarantool's one thread waited for 121,000 in turn, at 4.4 ms each, and a build had 365,000, which is twice its number on one host. A slower machine mattered little: Varnish's ends lie within 25 s.
During the check the hypervisor took 35% of the switch's cores, and all hosts ended together.

## At its limits

| Hosts that send | Operations a second | Of one host: least · most | p50 · p99 of the median host, ms |
| --- | --- | --- | --- |
| 1, with 256 in flight | 31,000 | | 7.7 · 19 |
| 8 | 88,000 | 9,500 · 12,900 | 22 · 55 |
| 32 | **103,000**, of a limit of 140,000 | 1,800 · 11,500 | 53 · 799 |
| 32, with 2 in flight each | 12,000 | 263 · 466 | 4.9 · 14 |

The hosts of the last two rows ended up to 6 and 11 s apart, so their sums are upper bounds.

| The longest touch of each host's programs, ms | 50% | 90% | Last |
| --- | --- | --- | --- |
| Under load, with no fault | 274 | 432 | 461 |
| A memory host is destroyed | 304 | 470 | 1,336 |
| Its rebuild: 2.6 GiB in 41 s, against a limit of 3.7 | 298 | 352 | 591 |
| The machine of the active switch and a controller replica is destroyed | 608 | 805 | 1,105 |

## The hard cases that it found

- **Three quarters of the hosts' bytes were writes, and the switch sends each twice.** Once only Tarantool and the builds were left, a host sent six times what it received. So it is mostly evictions that fill the link, and we take it that misses queue behind them.
- **A full link is shared unevenly.** With the same load, one host got six times another's rate, and the p99 was 15 times the median.
- **Overload passes for a fault.** Nobody touched the switch during the crowd, yet the standby took over once. Three times a memory blade was judged slow for 10 to 20 s, and its copies began to move off. Twice copies were then balanced back, and those two rounds put 2 GiB more on the full link. The hypervisor's pauses may have begun each; we did not find out.
- **Copies lay unevenly.** Seven blades held twice as much as the other nine, and both that were judged slow were among the seven.
- **The switch polls where nothing is gained.** At 12,000 operations a second it kept five cores busy, beside the tunnel that set its speed.

What stands in the way of the limit is that link. Small frames got 295 MB/s out of it, where large ones get 747. Whether the switch's cores bind on a fast network cannot be measured on these machines.
