# Rebuilding beside tenants

## The problem

A rebuild at 2 M operations a second took tenants' p99 from 0.4 ms to between 6 and 398, and moved 0.6 to 0.9 GiB/s. The target is
2 GiB/s with p99 at most doubled. [Three earlier rounds](fresh-memory.md) had tuned chunks and threads without finding the cause.

Each thread's run time, waiting time and core, read from `/proc` during a rebuild, showed it at once. **All four of a newcomer's
touching threads sat on the core of the lane that they were to relieve.** They were allowed every core, but every core was busy,
and the kernel left them where they were woken. That core then could not carry its tenants' load, and their queue grew for as long
as the rebuild lasted. Two more causes lay under that one:

- Lanes and clients poll and yield, and a yield hands over a whole slice of about 3 ms, whatever the weight of the thread that gets
  it. A huge page's first touch takes 3 to 7 ms and cannot stop part-way to give the core back.
- The copy needs nothing from the tenant, so switch, source and newcomer can pass the core among themselves. The old rest measured
  delay at the blade, and a client that is off its core causes none there.

## Options

1b75076 has all of these as settings, and `scripts/sweep.py` there drains a blade for each under one load. Each row is one run on
a quiet 32-core machine, with 8 GiB and a p99 of 0.3 to 0.4 ms beforehand. p99 is of the rebuild's own seconds. *Cold* memory has
never been touched by the virtual machine.

| Touching | Chunks | Memory | GiB/s | p99, ms |
| --- | --- | --- | --- | --- |
| Huge pages, wherever the kernel likes | 64 pages, no rest | Cold | 0.60 | 393 |
| The same | The same | Warm | 1.01 | 6.2 |
| Moved to a random core for each block, and then set free | 64, spaced from their starts | Cold | 0.77 | 135 |
| Moved, and kept there | The same | Cold | 0.79 | 2.8 |
| The same, at nice 10 · 19 | The same | Cold | 0.27 · 0.37 | 4.5 · 5.3 |
| The same, at nice 10 | 64 · 32 · 16, spaced from their starts | Warm | 0.98 · 0.68 · 0.59 | 2.2 · 6.7 · 6.3 |
| Small pages, moved, yielding every 40 µs | 16, then a rest of 30 µs + 5 for each request of a burst | Mixed | 0.70 | 1.5 |
| The same | 30 + 10: **chosen** | Mixed | 0.56 | 0.96 |
| The same | 100 + 15 | Mixed | 0.39 | 0.66 |
| The same | 8, then 30 + 5 | Mixed | 0.38 | 0.88 |

A *burst* is the most requests that reached the pipeline in one turn. It grows when a tenant is kept waiting, wherever that is, and
does not grow with distance or with a slow disk.

**Wrong guesses.** That a low priority would protect tenants: it only starved the touchers. That spacing chunks by their starts
would leave gaps: a chunk cost more than twice our estimate, so there were none, and smaller chunks were then worse. That a toucher's
turn could be a quarter of its wait, so that it gets on beside threads that never yield: on a copying core, two of them grew their
turns to 0.6 ms. It is now a sixteenth.

## Result

`testing/bench/bench-faults.py rebuild`, alternating on that machine, with a drain and a crash in each run. The last two rows use a size
and a load that nothing was tuned to.

| Version | Load | GiB/s | p99 before, ms | p99 during, ms | Ratio |
| --- | --- | --- | --- | --- | --- |
| a70bf14, three runs | 8 GiB, 2 M | 0.59 to 0.88 | 0.32 to 0.73 | 6.1 to 398 | 12 to 860 |
| b848c65, three runs | | 0.57 to 0.67 | 0.36 to 0.49 | 0.68 to 1.75 | 1.7 to 3.6 |
| The same with rests of 100 + 15 | | 0.39 to 0.47 | 0.33 to 0.47 | 0.64 to 1.48 | 1.8 to 3.7 |
| a70bf14, one run | 5 GiB, 1.2 M | 0.55, 0.67 | 0.39, 0.49 | 4.1, 4.5 | 11, 9 |
| b848c65, one run | | 0.72, 0.85 | 0.36, 0.47 | 0.74, 0.77 | 2.0, 1.6 |

Longer rests cost a third of the rate and left the worst ratio as it was, so they lost. With three clients on each pipeline at
0.7 M, an earlier build moved only 0.19 GiB/s: their p99 was 5.6 ms with no rebuild at all, and 6.1 with one.

**Other machines gave worse figures.** A shared machine whose memory goes cold gave 0.60 to 0.84 GiB/s and 1.5 to 3.0 ms, from 0.4 to
4.4 beforehand. On another host, 18b3f39 had a p99 of 0.7 to 7.5 ms with no rebuild at all, and then 1 to 522 ms at 0.10 to 0.58 GiB/s,
in four runs. That host seems to have had no time to spare at this load, where even a third copy of each write is too much, but we did
not run a70bf14 there to show it. Moving a toucher on whenever it had waited 350 µs for its turn gave 4 to 105 ms there, which is
within that noise. It is not committed. The code had not regressed: on a third host, in three alternating runs, b848c65 gave 0.64 to
1.69 ms at 0.50 to 0.73 GiB/s, and 274f69c gave 0.76 to 1.33 ms, or 1.9 to 2.8 times the p99 before, at 0.47 to 0.69.

After a death the rebuild starts 50 ms late. On 8-core machines its touchers had taken four or five cores while notices were still
going out. The delay counts from the death and not for each group, since a blade may have a thousand small ones.

## What it costs, and what is left

A rebuilt copy lies in small pages for good. We have not measured what that does to the peak rate, or to a killed blade's teardown.

## With pages in shared memory

On sockets the rate was a third of the target, and we thought that only copying straight from blade to blade could reach it. Rings
changed the sums. At 2 GiB/s each of a blade's four pipelines moves 131,000 pages a second, so it has 7.6 µs for a page, of which its
tenants leave about half. A page is copied six times on its way, which we estimated at 2 µs. A profile at 0.76 GiB/s showed the
touchers taking a tenth of one core, and the copying cores still polling. So most of a page's 15 to 20 µs was the rest itself.

One drain for each figure, on 16 cores of a shared machine at 1 M operations a second, with a p99 of about 0.4 ms beforehand:

| Pages in a piece | Rest for each page | GiB/s | p99, ms |
| --- | --- | --- | --- |
| 16 | 2 µs, and 0.6 for each request of a burst | 0.69, 1.15, 0.88, 0.88 | 9.2, 6.5, 2.6, 2.7 |
| 16 · 32 | None | 1.40 · 1.49 | 112 · 27 |
| 22 | 0.1 µs for each request | 0.94, 1.34, 0.71, 2.17, 1.49 | 629, 95, 63, 2.8, 6.6 |
| 32 | 0.2 µs for each request | 1.81, 1.30, 1.73 | 2.7, 138, 4.3 |

A weak rest is fast until a tenant falls behind, and then never lets it catch up. So ordinary bursts, of up to 12, now cost no rest,
and longer ones cost 1 µs for each further request, in pieces of 22. `testing/bench/bench-faults.py rebuild`, alternating:

| Pace | GiB/s | p99, ms |
| --- | --- | --- |
| The first row above | 1.1, 1.5, 1.1, 1.3, 1.5, 1.4 | 2.2, 365, 2.1, 5.6, 2.0, 9.4 |
| Chosen | 0.56, 2.2, 1.8, 2.2, 2.6, 2.0 | 1057, 3.4, 3.1, 3.3, 47, 2.3 |

In the run at 0.56, p99 was about 900 ms before the rebuild too. Compilers were seen on those cores during a similar run.

**Tenants' p99 is still five to eight times its quiet figure at either pace**, where the target is two, and we have not found why.
The script's own `status` and `events` commands took part of a core during each measurement, and no longer do.
