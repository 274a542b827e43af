# A true cap

## The problem

`--local` counted only paged memory and the cache. The pager's heap, buffers and rings, the evictors' bays, page tables, the
first thread's stack and written file pages came on top. Any speed could then be bought with memory that nobody counted.

## The options

| Option | Verdict |
| --- | --- |
| Count each allocation, with a counting allocator and a formula for the kernel's share | Not built. It misses the allocator's slack, touched parts of rings, and all that the program dirties without a fault. |
| Put the task in a memory cgroup | Not built. It needs root or delegation, and at the limit the kernel kills where the pager should evict. |
| **Read the kernel's counts in `/proc/PID/status`** | Chosen. Nothing is missed, and the fault path only compares two counters. |

The tracer measures once a 64th of the cap has been filled, at most every 20 ms, and otherwise every 2 s. The first 2 MiB are
free, and paged memory keeps a quarter of the cap and 4 MiB, so that a small cap still works. A cap of 4 MiB or less
therefore covers paged memory alone. The smallest task takes about 4.7 MiB under a cap of 1.

## What it gains

This change alone, at 25% local and scale 0.5, in the first 8 s of one run each. The peak is the sum of `Pss_Anon`, the rings
and the memory cgroup's kernel memory, sampled from outside as `testing/bench/bench-tenants.py memory` does.

| Job, links | Cap, MiB | Allowed | Before | After |
| --- | --- | --- | --- | --- |
| Go, sockets | 103 | 112 | 119 | 110 |
| Go, shared | 95 | 104 | 113 | 100 |
| memcached, sockets | 98 | 107 | 115 | 102 |
| memcached, shared | 98 | 107 | 121 | 103 |

With 6 MiB of written file pages, stack or page tables under a cap of 24 MiB, a task took 33 MiB where 29.2 are allowed. That is
now a test.

## Faults while eviction waits

A test of read-only pages once found 6,760 KiB local under a cap of 4 MiB. We had let every fault pass a full cap while
eviction was paused, or while the evictor ran a command that may fault, so that neither would wait for itself. On a busy host the evictor
loses its core in mid-command, and the program fills memory unchecked. With a counter in the server, 17 of 39 runs on four busy cores
passed the cap by 512 KiB or more, always during such a command. Our first guess, pages miscounted as pinned, was wrong: there was only ever one.

| Option | Verdict |
| --- | --- |
| Let only the evictor's faults and the pausing thread's pass | It can deadlock. The evictor waits for a pinned page, and the call that pinned it may need another page first. |
| Let each fault pass with one page after 20 ms | A thread then gains only 200 KiB a second. But it would crawl for as long as another thread's fork is stuck. |
| **That, and no waiting once eviction has been stuck for a second** | Chosen. The pages that the evictor itself touches never wait. |

Two scenes hold up the evictor and a fork with a userfaultfd of their own. Before the change each failed in 8 of 8 runs.

That choice was the bug pager-K39, and [a bounded credit has replaced it](paging-inside-cgroups.md). Nothing can be evicted while a fork copies the page tables, so the only other choice is the second row: a program that crawls, or hangs if the fork waits for it. It was left as it is.

## What is left

The overhead is counted, and not yet cut. At a cap of 50 MiB the pager has 4.6 MiB of heap and 0.5 MiB for each shared link.
A program that dirties file pages and never faults is noticed only after 2 s.

## A wrong guess

The benchmark first took the kernel's major faults for the pager's. A fault that waits on a userfaultfd is mostly counted as minor.
