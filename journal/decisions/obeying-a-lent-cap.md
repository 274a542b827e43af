# Obeying a lent cap

## The problem

A host's pool moves each cap every few milliseconds. `resize` was made for an operator: it ran on the tracer's thread, ended the pager's rest, and let the task pass its new cap for as long as eviction took, without saying so.
Limits on small processes and on turns were shares of the cap, which in a pool is hardly more than the task's present use.

## What the pager says and obeys

| Question | Chosen | Lost |
| --- | --- | --- |
| When memory is back | *Held* is the most that the task has or may still take, with the allowance under which faults go on during a cut. | Use alone lets the pool lend pages that the task takes again a moment later. |
| What a lent cap covers | Everything, with locked pages and the first 2 MiB of overhead | A fixed cap leaves those out, which for 1,000 tasks would be 2 GiB that nobody counts. |
| The size for limits | *Reach*, which is the task's use and the pool's spare room | The prototype's first cap means nothing for a task that names only a floor. |
| The bid | The cost of refaults up to a distance, over that distance, at the best distance | Measured waits were not tried. A task with many threads, or one that waits for cores, would win with the same faults. |
| What a page's loss would cost | The highest recent gain, which fades over 0.8 s | Over 3 s, `others` took 1.83 against 1.62 once, and 2.01 against 2.02 in the loop. |

The gain is averaged over 400 ms. With 120 ms, misses went from 45,000 to 22,000 in the default crowd, from 123,000 to 97,000 for Redis, memcached, rustc and Polars, and from 94,000 to 97,000 for `others`.
Pricing a page at 5 µs for 12 gave 57,000, 88,000 and 87,000. The machine lost up to a fifth of its processor time to its host in that series, and single runs differed twofold, so neither was taken.

## A cut that cannot be obeyed

A cut is put off while the rack refuses slots or writes, or takes over 250 ms to answer. The cap goes back to what the task still holds, and the rack is asked again each second.

- The first sketch applied the cut again to find out. Each attempt would have evicted a little, until no slot was left.
- **Wrong guess:** that a cut could stop where a fixed cap does, with 8 MiB of slots left. The task survived, but its own faults then waited 50 ms for most batches, and each wait was announced. A cut now stops 4 MiB sooner, and copies of local pages lapse before anybody waits.
- A write that a short blade refuses used to end its task after 3 s. Under a lent cap the write is now repeated for as long as it takes, and its copy serves faults meanwhile. A task that goes on growing runs out of such copies, and ends as before.
- **Wrong guess:** that this was needed only for 3 s after a cut. A large cut lasts longer. And the request for slots, which a short blade does not refuse, took the cut up again each second. Refused writes now put it off by themselves.

## Where a pooled host's time goes

These are percent of the busy processor time of eight traced tenants of `others` on eight cores, from one profile each.

| | Nothing remote | A pool of 50% | A pool of 35% |
| --- | --- | --- | --- |
| Slowdown, in four runs | 1.25 | 1.62 | 2.17 |
| Programs and their clients | 85.4 | 73.4 | 64.5 |
| Of that: the lookout, and the kernel's path to it | 4.5 | 3.6 | 3.2 |
| Servers | 6.5 | 10.3 | 14.9 |
| Tracers, and the rack's main threads | 7.9 | 8.0 | 9.3 |
| Reclaimers and evictors | 0.1 | 4.1 | 5.6 |
| Pipelines and blades | 0 | 4.0 | 5.7 |

So two fifths of the pool's slowdown is there with nothing remote. The marks that make remote pages show as swapped were suspected of a tenth, and are under 0.1%.
A quarter of the tracers' row is reading `/proc`. Under `strace`, one Go build made its tracer read a thread's `status` 36,000 times, beside 32,000 requests for a signal's details.
