# Packing cold pages

**The problem.** Redis with a quarter of 993 MiB local took 2.25 times its native memory, and 2.99 times once it had read everything back. Each page had two whole copies, and kept them for good.
The targets are 0.9 and 1.2. A miss may take a tenth longer, and a full host must not slow down.

## The codec

These are the libraries' own benchmarks, in blocks of 4 KiB, on a dump of a Redis with JSON values.

| Codec | Ratio | Pack, µs | Unpack, µs | Verdict |
| --- | --- | --- | --- | --- |
| **LZ4** | 2.99 | 4.0 | 1.4 | Chosen, as `lz4_flex`, which the pager already had. |
| LZ4 HC, level 3 | 3.44 | 17 | 1.2 | If a core costs as much as 5 GiB, it pays only for pages that stay unchanged for seven minutes. Not built. |
| zstd, level 1 | 4.96 | 13 | 5.8 | It would add a third to the median miss of 16 µs. Not built. |

With a share `l` local and a ratio `r`, the floor is `l + 2(1 − l)/r`. That is 0.77 for the benchmark's values, which LZ4 shrinks 2.9 times. Nothing under a ratio of 2.3 can reach 0.9.

## When to pack

Packing each write would put 4 to 8 µs for each copy on the fault path, mostly for pages that soon change. So a thread of the blade packs what has not been written for a period.
Two bits of each table entry hold the age, and a write stores that entry anyway.

- **Only on idle cores** was the first rule. On a busy machine it packed nothing, and Redis stayed at 2.05 times. A full host now spares a fiftieth of a core.
- **A fixed period of 10 s** left each of four blades with about 25 MiB of whole pages and 25 MiB of free frames, beside 140 MiB of packed ones. The period now follows the rate of writes.
- **Reads do not count.** The switch makes them, and marking each would cost it a store to a cold line. One read of a packed page in 1,024 is reported instead, and thaws its 64 neighbours.

## Where packed pages go

Size classes, as in zsmalloc, need free lists, a map from objects back to pages, and compaction across replicas. A *bundle* for each 64 neighbouring pages needs none of those, and is written anew when it gains pages
or an eighth of it is waste. Only bundles were built. The lane itself rewrites one that has more frames than pages left, so a span never takes more than it would unpacked.

Packing frees frames all over the pool, and a block of 2 MiB was freed only when empty. Holes are now punched in the others. Moving their frames would keep the huge pages, but roots and lent frames cannot move.

## Moving pages under the switch

A table counts its moves, and a read compares the count before and after. The model has five more rules for that, each with a counterexample. One is easy to miss: the pipeline reads a page that it has
just posted from the lent frame, until the blade reports it settled. A blade that stops between settling and reporting could pack the page and reuse that frame. So a posted write remembers the count from before it.

A read that loses the race may walk anything. The first version indexed a table with a frame number from such a directory, which could have ended the switch. Reading the code found that, and the stress test had not.

## Pages that stop compressing

| Option | Verdict |
| --- | --- |
| Keep the saved memory in reserve | Then nothing is saved. Sizes and quotas do count whole pages, so an operator can have this. |
| The blade refuses the write | The other copy may have it. |
| The switch charges a whole page for overwriting a packed one | Copies are packed at different times, and a steady program would be refused. |
| **The switch compresses both images, and charges the difference** | Chosen. It does so only during a shortage, when it already reads the old image. The blade then packs such a write at once. |

A rebuild onto a tight blade is packed as it arrives too, or it would outrun the packer and be given up.

## Copies of local pages

The pager sweeps its tables, at first every 10 s, and frees the slot of each page that was local throughout. That alone took the second figure from 2.99 to 1.04.
It also returns quota, which another task may take. So a region that is refused growth now frees all such slots before it ends its task.

## Results

All are from eight cores of a busy machine, against 2f406823. A comparison on a quiet machine has not been made.

| | Before | After |
| --- | --- | --- |
| JSON values, a quarter local | 2.25 | 0.91 with the cores to itself; 0.97, 1.00 and 1.00 without |
| All local again | 2.99 | 1.01 to 1.08 |
| Random values, a quarter local | 2.25 | 1.97 |
| A cold miss in three alternating runs, µs: mean · p50 | 46 (40–69) · 16 | 49 (41–51) · 15 |
| Eight `others` at 50%, one run each: slowdown · processor µs a fault | 2.99 · 115 | 3.13 · 109 |

The last row had the fixed period, and is within the noise. How many of the cold misses met a packed page was not counted.

**The first target was missed by a hundredth.** Of the 0.14 above the floor, about half is the 90 MiB of pages that were fetched in the last 20 s, and still have copies. The rest is fresh pages and waste.
**Sweeping every 5 s meets it.** In one run each, the blades' share went from 651 to 613 MiB, and the ratio from 0.91 to 0.87. All local again stayed at 1.01.
Eight `others` at 50% took 2.83 times native against 2.79, in one pair of runs, which is within the noise. With no idle core, four blades need a minute to pack this cache.

## Left

- A program whose copies have lapsed needs new pages when it pages again, and a host that has no memory left refuses those.
- Between hosts, and in a rebuild, a packed page is unpacked before it is sent.
- What thawing gains was not measured. Only the benchmark covers the sweep's timer.
