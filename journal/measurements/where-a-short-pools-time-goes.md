# Where a short pool's time goes

**When tenants keep their memory, each miss drags four pages in and four out, and those cost about as much as the miss.** No part of either path is large: the hottest instruction of ours takes under 1% of the paging's time, and it is a cache miss.

The build was a704ea36, traced, with four tenants on four cores and a pool of half their peaks. The machine's other cores were busy, and other racks' gates taxed each system call. So read the shares and counts, and not the times.

```sh
FATEWIRE_GATE=off perf record -e cpu-clock -g -- testing/bench/bench-tenants.py crowd --jobs steady --pool --loop
```

## The cores

| Percent of the busy time | `steady` | `dense` |
| --- | --- | --- |
| Servers | 17 | 13 |
| Pipelines | 8 | 7 |
| Reclaimers · evictors | 6 · 4 | 4 · 2 |
| Tracers, and the control threads of the rack's parts | 10 | 9 |
| Blades zeroing and packing · the arbiter | 1 · 1 | 3 · 1 |
| The programs, with the kernel's side of their faults, and their clients | The rest | The rest |

Of the servers' time in `steady`, 37% is their own code, 17% the kernel's fills, and 27% waking and switching. Their polling is at most 4%, and TLB flushes were 6% of the evictors' time in `dense`. So neither is worth a redesign at four cores.

## The counts

These are thousands, from temporary counters in one run of `steady` without the loop.

| | Redis | The JVM, clang and DuckDB |
| --- | --- | --- |
| Misses | 166 | 190 |
| Of those, on pages that left within a 64th of the cap's evictions · within a 16th | 9 · 21 | 21 · 41 |
| Pages fetched: with lone misses and small guesses · in scans · in refills | 180 · 1 · 17 | 443 · 822 · 1 |
| Pages evicted: unchanged · changed · for the first time · zeros | 82 · 82 · 35 · 7 | 856 · 257 · 222 · 37 |
| Runs of victims · batches | 105 · 2 | 120 · 13 |
| Pages by which the pool cut the cap below the use | 52 | 173 |

No unchanged page is written. Each is still moved, read and hashed, since a move loses the dirty bit. The pager cannot see whether a fetched page is used, so there is no count of wasted guesses.
[Asking more of wide guesses](../decisions/a-guess-pays-by-its-size.md) then showed that at least a fifth of an analytics engine's were. We did not replay a trace against the optimum, which [earlier replays](../decisions/choosing-victims.md) have.

## One core

A C program with 192 MiB under a cap of 96 shared one core with its pager and the rack.

| µs | A random miss, with its page's eviction | A page of a scan that reads |
| --- | --- | --- |
| The server: its own code · the kernel | 11.7 · 18.5 | 1.7 · 2.5 |
| The pipeline | 13.6 | 2.1 |
| The reclaimer · the evictor | 5.6 · 4.7 | 2.7 · 1.4 |
| The program's side | 5.5 | 0.1 |
| **In all** | **60** | **10.5**, or 17 if it writes |

A minimal pager with one process behind it takes [26 µs](../decisions/a-miss-on-one-core.md#the-roofline), and the kernel alone 3.5 for a page of a scan. So each path is two to three times its limit.
The rest lies in about forty places, nearly all of them first reads of a line that the program has pushed out of the cache. We estimated a tenth from tuning all that we could name, and did only the largest, the scoring of neighbours.

## What could still gain

| | Estimate | What stands in the way |
| --- | --- | --- |
| Access bits | 12% of the paging's cost | [No source](../decisions/fewer-faults-under-the-same-cap.md#access-bits) |
| Dropping clean pages unread | A quarter of a scan's cost | It needs write-protection that a race cannot lose, and so a fault for each first write. |
| Huge pages for scans | A third of a scan's cost | The arrays of analytics engines are far smaller than 2 MiB. |
| Paging a JVM's class archive | 12 MiB of a small JVM's cap of 55 are overhead | [It stays writable](../decisions/relocated-tables.md#what-is-left) beside many threads. |
