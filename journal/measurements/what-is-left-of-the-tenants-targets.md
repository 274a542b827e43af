# What is left of the tenants' targets

**A full host of `others` is at the edge of its target, and every other target here is missed.** No one cost explains that. A fault is many steps of a few microseconds, and most jobs have too many faults.
[Tracing](the-cost-of-tracing.md), [a cache's p99](../decisions/a-few-idle-cores.md#a-cache-beside-bulk-load) and [DRAM](../decisions/packing-cold-pages.md) have their own entries.

Figures are single runs on eight cores of an AMD virtual machine with Linux 7.3, whose other cores were overloaded. Like runs differed by a tenth, and lone jobs by up to a quarter.
Builds had the read-ahead of b1fb32fe and no link-time optimization. Jobs are those of `bench-tenants.py` at scale 0.25, and every answer was checked. `others` has been tuned to, and `fresh` was not run.
Profiles are from `perf record -F 499 -g` on those cores. [The manual](../../docs/performance.md) has the figures from an idle machine.

| What, over native | Here | Target | What is in the way |
| --- | --- | --- | --- |
| A full host of `others` at 50% | 2.49 traced, and 2.43 through the gate. Two earlier runs gave 2.53 and 2.46. | 2.5 | [Everything a little](#a-full-host) |
| The default `crowd` at 50 · 75% | 5.5 · 3.4 | 3.0 · 2.2 | A fault for each 21 µs of its own work |
| Processor µs for a fault | 138 traced, and 118 | 30 | A fault moves several pages, and threads wait awake |
| `others` alone at 25 · 75% | 4.1 · 1.44 | 2.2 · 1.2 | [Random misses](#alone) |
| Their processor time | 8.0 · 2.3 | 4 · 1.5 | Polling |
| clang · rustc at 25% | 3.3 · 3.6 | 3 | [Lost parallelism](#builds) |
| A query's stalled share under `--local auto` | 17% | 10% | [First touches](#--local-auto) |

## A full host

Cells are processor seconds, for eight tenants.

| Where | `others`, traced | The same in µs a fault | Through the gate | `crowd` at 50% | At 75% |
| --- | --- | --- | --- | --- | --- |
| Thousands of faults | 819 | | 901 | 401 | 164 |
| The native crowd | 73.4 | | 73.4 | 8.6, without its clients | 8.6 |
| The programs beyond that: stops, cold caches, flushes, their own spinning | 18.8 | 23 | 10.9 | 4.8 | 2.2 |
| Their sleeps in faults | 3.3 | 4 | 3.2 | 2.1 | 1.0 |
| Threads and servers that wait awake | 22.1 | 27 | 25.2 | 9.6 | 3.8 |
| Fills: allocating, charging, mapping and waking | 9.3 | 11 | 9.5 | 4.1 | 2.0 |
| Servers' other calls and switches | 8.6 | 11 | 8.7 | 4.0 | 1.8 |
| Servers' own code | 8.2 | 10 | 8.7 | 4.2 | 1.9 |
| Pipelines and blades | 12.7 | 16 | 12.9 | 7.5 | 3.7 |
| Reclaimers and evictors | 13.6 | 17 | 14.5 | 7.9 | 3.3 |
| Main threads: tracing, measuring and heartbeats | 12.4 | 15 | 8.7 | 2.7 | 1.6 |
| Blades' fresh memory, and packing | 3.7 | 5 | 4.3 | 2.3 | 0.9 |
| **All beyond native** | **112.7** | **138** | **106.6** | **49.2** | **22.2** |
| Idle, mostly after the first tenants have ended | 28.8 | | 25.4 | 7.9 | 6.0 |

The floor of 24 µs is for a minimal pager that moves one page. For each fault, `others` fetches about two pages, fills two or three with zeros and evicts three. And a change that saves faults raises the time for each, since the other costs stay.
Nearly all the waiting awake comes once cores fall idle, so it costs more processor time than slowdown.

The default crowd would meet its target only at about 43 µs a fault. Its sleeps, fills, servers and pipelines alone take 55.

| Design tried | Outcome |
| --- | --- |
| [A miss on one core](../decisions/a-miss-on-one-core.md), with [direct access](../decisions/direct-access.md) | From 12.4 times to about 7. Pinning the tenants too would save another fifth, and programs would see it. |
| [A cheaper digest, and fewer copies](../decisions/the-pagers-own-cost.md) | A tenth of the tasks' time for a fault |
| [Waiting awake](../decisions/a-few-idle-cores.md) | 8 to 11%. Other slices, priorities and homes gained nothing. |
| [A learned read-ahead, and longer lives](../decisions/fewer-faults-under-the-same-cap.md) | A tenth. Access bits would save about as much again, and the kernel refused the program that reads them. |
| [Processes take turns](../decisions/processes-take-turns.md) | Two fifths for a crowd of builds, and little for Go's |
| [Telling scans apart](../decisions/scans-that-the-model-hid.md) | 14 to 20% for `others`. Fifteen other variants were dropped. |
| [Holding less on the blades](../decisions/fresh-memory.md#on-a-full-host) | Nothing |
| [A compressed cache](../decisions/a-compressed-cache.md) | It pays only where a miss takes over 70 µs. |

Two designs were not built. A server on each core would gain about 5 µs a fault, by estimate. Folios of several pages would cut the kernel's work for fills and evictions, but `UFFDIO_COPY` makes only single pages of anonymous memory.

## Alone

Each job had the eight cores to itself, and was traced.

| Job | Native, s | Paged, s | Faults, k | Processor seconds: the program | Waiting awake | Servers' work | Pipelines, with their polling | Eviction | The rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Varnish at 25% | 2.7 | 5.1 | 69 | 12.7 | 3.4 | 2.2 | 3.5 | 2.0 | 0.9 |
| Tarantool at 25% | 1.8 | 10.7 | 325 | 6.8 | 10.1 | 5.7 | 9.6 | 3.5 | 1.9 |
| The Go build at 25% | 5.7 | 24.8 | 869 | 24.4 | 33.3 | 19.9 | 20.0 | 12.8 | 5.5 |
| DataFusion at 25% | 0.9 | 4.8 | 60 | 4.0 | 6.9 | 5.4 | 3.8 | 6.0 | 0.7 |
| Tarantool at 75% | 1.8 | 5.0 | 72 | 4.6 | 3.5 | 1.8 | 3.6 | 0.7 | 1.3 |
| The Go build at 75% | 5.2 | 8.5 | 69 | 19.3 | 4.7 | 3.1 | 2.0 | 1.0 | 2.6 |
| clang at 25% | 7.9 | 25.8 | 183 | 23.4 | 15.7 | 8.5 | 13.8 | 4.8 | 4.9 |
| rustc at 25% | 1.3 | 4.5 | 46 | 4.8 | 2.9 | 1.8 | 2.5 | 0.9 | 1.5 |

Tarantool's one thread misses on random keys, at 27 µs each. To take 2.2 times native it would need 7 µs, and at 75% it would need 5. A bare read of the rack [takes 7 to 9](the-racks-share-of-a-miss.md).
Most of the Go build's misses are in two compilers that are larger than the cap, whose collectors visit the whole heap. DataFusion moves 3 GiB in and out.

Waiting awake and the pipelines are about half of the extra processor time. Never polling makes a lone cache [three to four times slower](../decisions/a-miss-on-one-core.md#when-to-switch), and
[a shorter poll](../decisions/scans-that-the-model-hid.md#what-gained-nothing) saved at most 12%. So the two targets pull against each other, and on idle cores we chose time.
[Holding a thread awake](../decisions/holding-a-faulting-thread.md), [lulls](../decisions/the-pagers-own-cost.md#tlb-flushes), [batches](../decisions/evicting-in-batches.md) and [light paging](what-light-paging-costs.md) have the other designs.

## Builds

[Relocated tables](../decisions/relocated-tables.md) and [turns](../decisions/processes-take-turns.md) removed most of a build's misses. Its compilers now mostly run one at a time, so 56 to 65% of the cores were idle.
Running one at a time with no miss would take 2.2 times native for clang, and 3.8 for rustc. Letting more run brings the misses back.

javac took 3.7 when it was last timed. It is not among the benchmark's jobs, and **has no profile**. It is one process, so turns cannot help it. Under the benchmark's Java job, 18 MiB of a cap of 121 cannot be paged, about 10 of them
in a writable class archive.

## `--local auto`

DuckDB grouped 30 million distinct keys with four threads, through the gate. It grew to 1.5 GiB with no miss, and took 2.5 to 2.9 s against 2.6 natively. Yet it counted as stalled for 16.7 to 17.4% of three runs.
[Another query](what-light-paging-costs.md#--local-auto-and-a-query-that-grows) gave 11 to 12%.

All of that is 21,000 first touches, of about 25 µs each. The share counts any time in which one of the threads waits, and a native thread spends such time too, in the kernel.

| Tried | Faults, k | Stalled, % |
| --- | --- | --- |
| Windows of zeros that grow eightfold | 17.6 | 15.0–17.0 |
| That, and filling a block once an eighth of it is in use | 15.5 | 12.2–15.4 |
| 64 pages at a stream's second fault | 9.9 | 12.8–13.2 |

None shortened the query, and each would waste memory on small buffers, so none was kept.

## Faults on a full host

A build with that read-ahead ran beside a busy loop on each of four cores, which other work crowded too.

| Check | Result |
| --- | --- |
| `audit.py --only tenants storm --seed 57002 --seconds 30` | Every promise that it tested was kept. |
| `chaos --seed 57001 --seconds 60`: 720,218 operations and 43 declarations | No loss and no wrong answer. **It failed on one notice**, which was heard after 76 ms, against 50. The rack had delivered it in 2.6 ms, and its task then waited 73 ms for a core. It was not run again. |

[An earlier run](../checks/an-outside-check-of-the-gate-direct-access-and-backups.md) beside such loops kept every promise.
