# Where a full host's time goes

**Under fixed caps the host is bound by its own cores, which it spends on 1.5 million misses, while 60% of the capped memory lies idle.** It takes 2.4 times the limit.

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

## What follows

- **Give the cores less to do: fewer misses.** Each costs 150 µs of processor time in all, and the memory that would avoid most of them is idle. A looping crowd leaves only 11% idle, and took 2.94, with 5.95 for its worst tenant. So it will gain less from a pool.
- **With nothing remote the crowd already takes 1.28,** from first touches and the tracer. No pool goes below that on this kernel.
- Waiting for room is 2% of the waits, so faster eviction would gain nothing by itself. Nor would faster blades, which take 1% of the cores.
