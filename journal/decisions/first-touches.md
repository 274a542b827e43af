# First touches

**The problem.** With the pool, first touches were [over half of the waits](../measurements/where-a-full-hosts-time-goes.md#with-the-pool) that pagers counted, and half of all faults.
A log of each fill showed why. Every new piece of an allocator began with faults that filled 1, 4, 16 and 64 pages, however often the pieces beside it had been used whole.

## The roofline

A C program touched 64 MiB from one thread, on a busy AMD virtual machine with Linux 7.3.

| | Processor µs a page |
| --- | --- |
| The kernel's own first touch | 1.85 |
| `UFFDIO_COPY` of 1 · 16 · 128 · 512 pages, with no fault | 1.7 · 1.26 · 1.28 · 1.23 |
| `UFFDIO_ZEROPAGE` in bulk, and then the kernel's copy at each write | 2.2 to 2.6 |
| Huge pages: freed a moment ago · taken back by the hypervisor | 0.12 · 5.3 |
| Freeing a small page | 0.5 |

So **a page in a batch is cheaper than a native one**, and only faults and unused pages cost more. We price a fault at 40 µs and an unused page at 3.

## Not built

- **Letting the kernel serve first touches.** An evicted page's marker reaches the pager only in a mapping that reports every missing page, so this works only for whole mappings with nothing remote.
  Nothing would stop a program from filling such a mapping, so the pool would have to count all of it. And each page would cost 1.85 µs in place of 1.26.
- **Mapping the zero page ahead** has the same lack of a bound, and is slower than native.
- **Huge pages.** DataFusion asks for them. Natively they save it 13% of its processor time, and cost a third more memory. Polars gets none. A userfaultfd cannot copy one in,
  so the evictor would have to move it there, and split it again for each eviction.

## The rules

We recorded every first touch and discard of eleven programs, and replayed them through the planner with room to spare. The commit "Try rules for untouched pages on recorded first touches" has the recorder and the replay.
The cost is the geometric mean over the programs, in µs for each page that is used, at the prices above. Pairs are thousands of faults, and the unused pages as a share of the used, over the whole run.

| Change, each by itself | Cost | A Go build | DataFusion | Polars |
| --- | --- | --- | --- | --- |
| None | 1.60 | 18.8, 19% | 16.1, 38% | 11.7, 13% |
| No marker page | 1.50 | 19.1, 15% | 15.7, 35% | 11.6, 8% |
| A stream goes on from old neighbours too. **The rows below include this.** | 1.59 | 18.8, 19% | 14.8, 42% | 10.9, 14% |
| A new stream takes after the nearest, less one step | 1.43 | 15.8, 21% | 10.4, 45% | 9.6, 14% |
| The same, without the step | 1.31 | 13.2, 24% | 8.1, 48% | 7.9, 14% |
| The second fault fills 16 pages, not 4 | 1.36 | 15.3, 21% | 12.2, 42% | 8.5, 13% |
| That, and the first fills 4 | 1.33 | 14.2, 22% | 12.0, 44% | 6.5, 13% |
| Windows of up to 512 pages | 1.49 | 13.9, 49% | 8.2, 104% | 9.4, 24% |
| Blocks of up to 512 pages | 1.12 | 11.4, 22% | 8.4, 72% | 7.1, 18% |
| Blocks that are an eighth in use, not a quarter | 1.44 | 15.1, 24% | 12.6, 50% | 8.1, 15% |
| **As chosen**, still with markers | **0.97** | 8.8, 24% | 5.9, 79% | 5.5, 18% |

**Wrong guess:** that longer windows were the answer. They mostly fill what is never used. The start of a stream and whole chunks matter more.

We kept the step, since without it one long stream would make a whole field of lone pages dear. A lone page still comes alone, and a downward stream still starts with four, so that thousands of stacks stay small.
Whole chunks need 16 MiB to spare. Under pressure, trials judge each size as before. Markers are left out only while cores are scarce.

## In a crowd

Two crowds of 16 ran side by side on a 32-core AMD virtual machine with Linux 6.18, each on 16 cores with a pool of half its peak. Programs were traced, and every answer was right.
The old and the new rules took turns in one binary. `others` also had a memcached under a fixed load.

| Runs in order | `others`, old | `others`, new | `dense`, old | `dense`, new |
| --- | --- | --- | --- | --- |
| Slowdown | 1.65, 1.61, 1.58 | **1.77**, 1.32, 1.43 | 2.19, 1.94, 1.82 | 1.99, 1.82, 1.78 |
| The worst tenant | 2.22, 1.95, 1.84 | 2.13, 1.64, 1.78 | 3.68, 3.16, 3.16 | 3.36, 3.01, 3.00 |
| Thousands of first touches that faulted | 163, 151, 151 | 93, 92, 89 | 116, 107, 114 | 85, 90, 88 |
| Thousands of misses | 193, 170, 204 | 191, 174, 181 | 557, 442, 468 | 493, 415, 437 |
| Mean local memory, MiB | 1,268, 1,268, 1,227 | 1,300, 1,208, 1,294 | 2,141, 2,164, 2,163 | 2,083, 2,094, 2,111 |

First touches fault 41% and 22% less often, and a short pool gets no more misses from the pages that are filled ahead.
**The gain in time is not shown.** Five of six pairs are faster, but the machine's speed drifted by far more than the few percent that the saved faults are worth.

Under fixed caps, in single runs on a busy machine, DataFusion's first touches fell from 15,000 to 9,000 and a Go build's from 20,000 to 11,000, with as many misses as before.
A JVM had 105,000 misses, against 91,000 and over 103,000 before.

Waking the thread after the first 128 pages of a large fill, and not after the last, gave 2.00, 2.00 and 1.78 in `dense`, and was left out.

## What is left

On four cores, the servers of `others` take 11% of the time: 5 points in `UFFDIO_COPY`, and 4 in the pager's own code, spread so thin that no function has a quarter of a point.

DataFusion's 13% from huge pages is about what its 380,000 small pages cost to allocate and free. So collapsing pages after they are filled would probably gain nothing.
