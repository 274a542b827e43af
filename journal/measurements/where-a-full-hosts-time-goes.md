# Where a full host's time goes

**Under fixed caps the host is bound by its own cores, which it spends on 1.5 million misses, while 60% of the capped memory lies idle.** It takes 2.2 times the limit. [With the pool](#with-the-pool) it takes 1.55 times its limit, and first touches cost more than misses.

Sixteen tenants of `others` shared 16 cores with their load generators and the rack, each with half of its native peak local. That is one host of the full size's 768; [a whole rack](where-a-racks-time-goes.md) has its own table.
The machine was a quiet virtual one (AMD EPYC, Linux 6.18), whose kernel has no gate, so programs were traced. Every answer was right.

```sh
testing/bench/bench-tenants.py crowd --jobs others --cores 16 --account
```

## How it is counted

A seventeenth core reads every thread's time on a core and in a run queue from the scheduler, up to 20 times a second, and the kernel stack of each that sleeps. Threads that wait for work, or for each other, are left out.
It stops when 15 of the 16 tenants have ended. The pagers themselves count what each fault waited for, from when they hear of it.

We meant the stacks to tell a remote page from a first touch, since an evicted page leaves a marker that the kernel treats as swap. But the compiler has inlined both paths into one function. So `run --summary` now splits the waits.

**The limit.** The native crowd keeps the cores busy for 162 s, and ends after 11.1 s. A fault that sleeps costs 10 µs [on one core](the-time-of-one-fault.md), the kernel takes 5.3 µs to give up a lone page, and we allow 2 µs for three copies.
For the 1.5 million misses that is 26 s more, or **1.16 times native**. It takes today's number of misses as given, and read-ahead as free.

## Fixed caps

The build was 3c01fb46 with those counters. Cells with two figures are two runs. A third, without the sampler, took 2.77 against a faster native crowd, so the sampler costs nothing that shows.

| | Limit | Native | Nothing remote | Half local |
| --- | --- | --- | --- | --- |
| Slowdown | 1.16 | 1 | 1.27, 1.29 | **2.50, 2.50** |
| The worst tenant | | | 1.45, 1.46 | 3.23, 3.20 |
| Started, s: 50% · 90% · last | | 0.02 · 0.04 · 0.06 | 0.22 · 0.24 · 0.27 | 0.23 · 0.32 · 0.32 |
| Ended its work | last 12.9 | 6.9 · 11.0 · 11.3 | 8.6 · 15.3 · 15.3 | 13.3 · 30.2 · **30.5** |
| Its exit took | | 0.00 · 0.14 · 0.15 | 0.01 · 0.25 · 0.26 | 0.01 · 0.24 · 0.33 |
| Tarantool's p99 with 64 requests in flight, ms | | 15 to 19 | 15, 14 | 59, 59 |
| Local memory, MiB: peak · mean | | | 2,984 · 962 | 1,750 · 701, of 1,760 |

| The cores' seconds, up to the 90% | Native | Nothing remote | Half local |
| --- | --- | --- | --- |
| The programs, with the kernel's work for their faults | 130 | 141 | 204 |
| Pagers: serving faults · evicting · following calls | | 13 · 0 · 15 | 83 · 31 · 21 |
| Sending: the switch · the memory blades | | 1 · 0 | 37 · 5 |
| Controllers and processor blades | | 2 | 3 |
| Load generators, and the last moments of short threads | 34 | 42 | 53 |
| Idle · waiting for the disk | 14 · 0 | 35 · 0 | 53 · 0 |

The pagers' threads also spent 174 s in run queues, against 134 s on a core.

| Half local | Varnish | Tarantool | A Go build | DataFusion |
| --- | --- | --- | --- | --- |
| Slowdown | 1.92 | 3.16 | 2.68 | 2.42 |
| Its threads' seconds, for four tenants | 258 | 89 | 408 | 121 |
| % computing | 17 | 40 | 26 | 14 |
| % waiting for a core | 64 | 27 | 27 | 50 |
| % asleep for a page | 18 | 33 | 38 | 34 |
| % stopped in the tracer | 1 | 0 | 9 | 2 |
| The pager's count, s: remote pages · first touches · room | 32 · 3.7 · 0.0 | 42 · 1.3 · 0.0 | 85 · 22 · 2.4 | 22 · 14 · 1.4 |
| Thousands of misses | 119 | 587 | 742 | 62 |
| One miss, µs: typical · slowest 1% | 188 · 1,179 | 32 · 655 | 45 · 1,048 | 163 · 2,359 |

The two counts differ where they should. Tarantool also spins for pages, which the scheduler counts as computing: 36 s, against 12 natively. The build sleeps for 155 s and its pagers count 109, since they do not count a compiler that they [hold back](../decisions/processes-take-turns.md).

**Why the last were last.** They were the four builds, in every run. They have the most work, and half of the misses. For their last 17 s the caps of Varnish and DataFusion were free, and they could not use them.
From the 90% to the last is 0.3 s, so there is no tail to spread.

### What followed

- **Give the cores less to do: fewer misses.** Each costs 150 µs of processor time in all, and the memory that would avoid most of them is idle. A looping crowd leaves only 11% idle, and took 2.94, with 5.95 for its worst tenant. So it will gain less from a pool.
- **With nothing remote the crowd already takes 1.28,** from first touches and the tracer. No pool goes below that on this kernel.
- Waiting for room is 2% of the waits, so faster eviction would gain nothing by itself. Nor would faster blades, which take 1% of the cores.

## With the pool

The build was c9eb3544, with [the pool](../../docs/pool.md) and its refills. The pool had the sum of the caps, and each floor was 40% of the tenant's cap. The tables are of one run with the sampler.
With 93,000 misses the limit, counted as above, is **1.01**. Against that, the crowd took 1.57.

| | Limit | Native | Pool |
| --- | --- | --- | --- |
| Slowdown · the worst tenant's | 1.01 | 1 | **1.57** · 2.09 |
| Started, s: 50% · 90% · last | | 0.04 · 0.05 · 0.06 | 0.24 · 0.27 · 0.28 |
| Ended its work | last 10.6 | 6.8 · 10.1 · 10.5 | 9.7 · 16.0 · **16.0** |
| Its exit took | | 0.00 · 0.14 · 0.23 | 0.01 · 0.27 · 0.32 |
| Local memory, MiB: peak · mean | | | 1,727 · 853, of 1,768 |
| The cores' seconds: the programs | | 119 | 130 |
| Pagers: serving faults · evicting · following calls | | | 21 · 7 · 16 |
| Sending: the switch · the memory blades | | | 7 · 2 |
| Controllers and processor blades, with the arbiter | | | 3 |
| Load generators, and the last moments of short threads | | 31 | 41 |
| Idle · waiting for the disk | | 15 · 0 | 31 · 0 |

| Pool | Varnish | Tarantool | A Go build | DataFusion |
| --- | --- | --- | --- | --- |
| Slowdown | 1.56 | 1.24 | 1.58 | 1.98 |
| Its threads' seconds, for four tenants | 208 | 32 | 203 | 83 |
| % computing | 19 | 42 | 31 | 17 |
| % waiting for a core | 67 | 48 | 39 | 60 |
| % asleep for a page | 13 | 10 | 12 | 21 |
| % stopped in the tracer | 1 | 1 | 18 | 2 |
| The pager's count, s: remote pages · first touches · room | 13 · 6.8 · 0.4 | 4.5 · 1.1 · 0.0 | 5.5 · 16 · 0.5 | 6.0 · 13 · 0.8 |
| Thousands of misses | 47 | 27 | 7 | 13 |
| One miss, µs: typical · slowest 1% | 147 · 2,359 | 106 · 1,343 | 310 · 5,766 | 220 · 3,014 |

**The last were again the builds,** which now hardly miss. They ended 0.7 s later than with nothing remote, so first touches and the tracer set their time.
A single miss is slower than before. Perhaps the quick ones, which came in bursts, are those that have gone; that was not measured.

It then took turns with the release 5d746d2a under fixed caps, without the sampler. Runs are in order. The looping crowd also had a memcached under a fixed load, which was sure of three quarters of its size in both.

| | Pool, once | Caps, once | Pool, looping | Caps, looping |
| --- | --- | --- | --- | --- |
| Slowdown | 1.79, 1.62, 1.55 | 2.57, 2.45, 2.49 | 1.80, 1.83 | 2.58, 2.65 |
| The worst tenant | 2.24, 2.03, 1.88 | 3.30, 3.08, 3.26 | 2.31, 2.15 | 3.64, 4.48 |
| Varnish | 1.78, 1.63, 1.58 | 1.90, 1.81, 1.83 | **1.92, 1.79** | 1.64, 1.64 |
| Tarantool's p99, ms; natively 17 and 20 | 23, 18, 14 | 65, 45, 54 | 25, 31 | 336, 364 |
| The memcached's p99, ms; natively 6.4 | | | **68, 17** | 8.1, 7.1 |
| Thousands of misses | 121, 116, 87 | 1,576, 1,545, 1,541 | 246, 247 | 1,557, 1,614 |
| The highest sample of local memory, MiB | 1,702 of 1,740 | 1,731 | 1,858 of 1,908 | 1,901 |

The two bold cells are worse with the pool. The rules for refills and shares then changed, and [the next timing](the-pool-halfway.md) had the memcached at 10 to 11 ms.

**What stands in the way** is no longer the misses. Of the 0.57 over native, 0.28 is there with nothing remote. The pagers' threads wait for a core 1.7 times as long as they run, and first touches are over half of the waits that they count.

## With turns

This is one run of `others` with the sampler, after "Price a server's pages above a batch job's", so [tasks took turns](../decisions/tasks-take-turns.md). Another crowd had the machine's other 16 cores, and **the hypervisor took a tenth of the time**,
natively too. So compare the shares with the tables above, and not the seconds. The crowd took 1.50, and its worst tenant 2.65.

| The cores' time, % | Native, of 277 s | Pool, of 463 s |
| --- | --- | --- |
| The programs | 66 | 40 |
| Pagers: serving faults · evicting · following calls | | 8 · 2 · 5 |
| The rack | | 5 |
| Load generators, and the last moments of short threads | 14 | 8 |
| Idle · stolen | 10 · 10 | 20 · 11 |

| Pool | Varnish | Tarantool | A Go build | DataFusion |
| --- | --- | --- | --- | --- |
| Slowdown | 1.09 | 1.18 | 1.56 | 2.51 |
| % computing · waiting for a core | 21 · 67 | 39 · 42 | 27 · 31 | 10 · 27 |
| % asleep for a page or a turn · in the tracer | 10 · 1 | 18 · 1 | 25 · 17 | 61 · 2 |
| The pager's count, s: remote pages · first touches | 15 · 4.4 | 11 · 1.6 | 24 · 17 | 12 · 14 |
| Thousands of misses | 46 | 86 | 103 | 28 |

The servers now run at nearly their native speed, and DataFusion pays for it by waiting. A fifth of the cores' time was idle. How much of that fell while jobs waited, and how much while the builds ran alone at the end, was not measured.
