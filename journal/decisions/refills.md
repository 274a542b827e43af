# Refills

## The problem

A task that was given memory back still fetched its heap one miss at a time. Redis with 300,000 keys was loaded under a cap of 120 MiB, which was then raised to 2 GiB. Its `SAVE` took 32,000 misses, and so did every `BGSAVE`, since what a child fetches ends with it.

**The roofline.** A miss costs 40 to 150 µs of processor time on a full host, and a page in a run of 16 about 5. Blocks of 16 pages so remove four fifths of a random walk's cost, and blocks of 64 nearly all that can be removed.

Read-ahead could not find that out. It judges a guess by whether its page is wanted before a sixty-fourth of the cap has been evicted. That is the right test under pressure. With room the clock of evictions stands still, so no trial
fails, the list of open trials fills with pages that nobody wants, and every score stays where pressure left it. A program whose guesses of untouched pages had been given up so kept faulting on each fresh page, however much room it had.

## The decision

With room, a miss brings back the largest aligned block around it that has at most 64 remote pages, and trials are skipped. Three things bound the waste.

- An address space begins with 8 pages, and gains one with each miss. A child that soon executes another program pays for few.
- The size is multiplied by the square of the share of its remote pages that would fit. With half the room a refill has 16 pages, and with an eighth none.
- None begins while 16 runs are queued, so a thread that faults on a queued page waits for about a millisecond at most.

Room is what the pool could lend, or what is free under a task's own cap. It counts only after a second without an eviction, or 200 ms under a task's own cap.

## Figures

These are misses after the cap was raised, in single runs with refills of up to 128 pages.

| Redis | Before | With refills |
| --- | --- | --- |
| `SAVE` | 31,897 | 2,293 |
| `KEYS *`, and deleting 60% of them | 32,709 | 505 |

Crowds had eight tenants on eight cores, traced, with four crowds side by side on a quiet machine with 32. Cells are the geometric mean and the range of four runs, and thousands of misses.

| At 50% local | `others`, once | `others`, looping | Redis, memcached, clang and Polars, once |
| --- | --- | --- | --- |
| Fixed caps | 2.69 (2.47–2.91) · 760 | | |
| The pool | 1.74 (1.54–2.01) · 129 | 2.17 (2.07–2.30) · 236 | 2.39 (2.03–2.64) · 127 |
| The pool, with refills of up to 128 pages | 1.62 (1.39–1.77) · 75 | 2.02 (1.97–2.05) · 137 | 2.50 (2.10–2.89) · 89 |
| Up to 32 pages | 1.60 (1.36–1.83) · 70 | | |
| Up to 128, in proportion to the room and not its square | | 2.29 (2.04–2.44) · 175 | |
| Nothing remote | 1.25 (1.18–1.30) | | 1.17 (1.05–1.28) |

Refills so remove a third or more of a pool's misses, and about 7% of the time of `others`. Nearly all of that goes to the cache with random keys, which fell from 2.7 to 1.8 in the loop. The second crowd's times are within their noise.

In those crowds a pool's spare room counted at once. **That was wrong**, and a memcached under a fixed load showed it, with a floor of 75% beside `others`. This series lost 7% of its processor time to its host.

| Four runs each | The cache's p99, ms | The crowd | Misses, k |
| --- | --- | --- | --- |
| No refills | 11, 14, 42, 51 | 1.86 (1.78–1.99) | 139 |
| Refills whenever the pool has room | 55, 92, 248, 797 | 1.95 (1.76–2.18) | 119 |
| Also 16 pages for a task that is winning memory from a full pool (b38bff77b) | 202, 630, 692, 831 | 2.10 (1.82–2.41) | 163 |

We suppose that the cache refills whenever a neighbour ends, is cut again, and so keeps its one server busy. So a pooled task must now have evicted nothing for a second. In another series that gave a p99 of 13, 25, 36 and 51 ms against 11, 11, 18 and 19 without refills,
and 1.74 (1.61–2.00) against 1.78 (1.65–2.01) for the crowd. So most of the 7% is gone, and refills may still double such a cache's tail.

A JVM's full collection of 1.5 million shuffled objects, after its cap had been 250 MiB and was then raised, took 325 ms against 174 natively with G1, and 728 against 726 with the serial collector. Those are single runs.

## What lost

| Idea | Result |
| --- | --- |
| Refills into any free part of a fixed cap | A build frees a compiler's memory several times a second, and needs it again at once. In single runs on a busy machine, g++ at 25% took 2.6 times its native processor time against 2.1, and the Go build had an eighth more misses. |
| Untouched pages without trials whenever the pool has room | 72,000 first touches against 77,000, for pages that the pool may want the next moment. It now needs the 200 ms too. |
| A block of 8 pages for every first touch of a calm task | 65,000 first touches against 77,000 for `others`, and no clear change in time |
| A thread that fetches the whole heap once there is room | Not built. It would bring back what nobody wants, for the pool to take again. |
