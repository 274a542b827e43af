# Tasks passed their pool's total

A tester sampled 202 MiB in a pool of 200, and another 307 in 300. I suspected the sampler, which read one process after another. But a cgroup around four jobs of 100 MiB showed more, so it was the product.
The grants did add up. The caps left things out.

| Left out | For each task | Now |
| --- | --- | --- |
| The guard's process, and the kernel's records of files and sockets | About 1 MiB | A lent cap counts 1 MiB for them. Its least paged memory is 3 MiB, not 4, so that a floor of 8 MiB still does. |
| A fixed cap's first 2 MiB of overhead | 2 MiB | In a pool of a set size it covers what a lent cap does. |
| All overhead, until its first measurement. A program fills 50 MiB sooner. | 3 MiB | It counts as 3.5 MiB until then. |
| The copies of late writes, and their links, until the next measurement and the evictions that follow | Up to 3 MiB were seen | **Open:** `memory/late-writes-pass-a-pools-total.py` |

Cells are the median · the peak of anonymous, shared and kernel memory in MiB, in 10 s on a machine with a load of 90. The old build was a release build, and the new one has assertions.

| A pool of 200 | Before | After |
| --- | --- | --- |
| Four ranges | 194 · 207 | 187 · 203 |
| Two ranges, and two fixed caps | 203 · 212 | 195 · 203 |
| Four fixed caps of 50 | 206 · 211 | 195 · 199 |

The peaks that are left come as all begin to evict at once. With six such racks on six cores, one reached 217 for a moment.
Room for the worst case, 24 late links with two copies of a window each, does not fit in a small floor. Holding it back from loans alone would not cover a pool that floors fill.

Tests: `memory/fixed-caps-pass-a-pools-total.py`, and `chaos --only-pool`, which has replaced the faults of `bench-pool.py`. In five runs of 25 s its programs and pagers had at most 71 MiB of 80.

## A floor was not kept either

An audit saw a small process of 12 MiB lose pages under a floor of 24. The gate's tally had charged its memory to the task but not yet to the process, so the measurement of the overhead counted it again.
The tally is now collected before each measurement. Test: `memory/a-task-within-its-floor-loses-pages.py`.
