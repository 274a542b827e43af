# A guess pays by its size

**A miss now asks more of each further neighbour that it brings in. Analytics engines move a fifth fewer pages, and by the counts paging costs about 5% less. A crowd gained about as much under fixed caps, and nothing that showed in a pool.** A dozen other changes to read-ahead and to the clock gained nothing.

## The problem

In a short pool, four tenants of `steady` took 356,000 misses, and moved 1.5 million pages in and as many out. On one core a lone miss costs about 50 µs, and a page that comes and goes 11 µs if it is clean and 17 if not.
So pages cost about as much as misses. Over half of them came in guesses of ten or more, most of which [the model](fewer-faults-under-the-same-cap.md#the-model) had made and not a stream.

The model fetched every neighbour whose chance was over 40%, as if each right guess saved a miss. But neighbours are wanted together, and the first miss among them would fetch the rest. So 24 right guesses save one or two misses, and 24 wrong ones cost four.

## The decision

Neighbours are sorted by their odds. The first needs a chance of 29%, the fourth 48%, and the 24th 73%. The model also has an eighth trait: whether the neighbour last came in with the page that faulted.
After 128 misses without a guess beyond the next page, seven of eight misses score only that page. Scoring 48 took about 3 µs of each miss of a cache with random keys.

Each job ran alone on one core of a busy machine, at a tenth of its size and with half local. Times there differ by a fifth, so we compared counts. A *cost* is 80 µs for a fault, 11 for a page, 6 more if it is written, 4 for a run of victims and 60 for a batch.
Cells are thousands, in three alternating runs.

| | Misses before | After | Pages before | After |
| --- | --- | --- | --- | --- |
| DataFusion | 7, 7, 7 | 8, 8, 7 | 117, 120, 119 | 97, 92, 85 |
| DuckDB | 15, 15, 15 | **20, 19, 19** | 204, 211, 213 | 164, 161, 164 |
| Polars | 12, 12, 12 | 12, 12, 12 | 175, 174, 178 | 135, 134, 141 |
| Java | 68, 65, 68 | 66, 66, 64 | 221, 215, 212 | 202, 196, 194 |
| Go | 24, 24, 23 | 23, 22, 24 | 46, 47, 45 | 48, 44, 50 |
| Varnish | 15, 15, 15 | 14, 14, 15 | 51, 50, 50 | 48, 48, 48 |
| Tarantool | 58, 59, 57 | 58, 59, 57 | 84, 83, 83 | 82, 85, 82 |
| Cost, as a geometric mean | 1.00, 1.00, 1.00 | 0.95, 0.93, 0.95 | | |

DuckDB trades pages for misses, and its cost falls by only 3%. By itself the rising bar gave a cost of 0.96, and the new trait 0.98, in single runs.

## In a crowd

Four traced tenants shared four cores of a busy machine, with half local. The rules took turns, and every answer was right. No quiet machine was used, and nothing was timed between hosts, where a miss costs more.

| Slowdown | Old rules | New | New, with earlier refills |
| --- | --- | --- | --- |
| Fixed caps: Polars, DuckDB, DataFusion and Java | 4.44, 5.77, 5.69, 4.67 | 4.37, 5.55, 4.96, 4.66 | |
| Its worst tenant, Java | 10.3, 11.8, 11.0, 10.1 | 9.8, 11.4, 10.0, 9.5 | |
| A pool: Redis, Java, DuckDB and Polars | 2.63, 2.33, 2.37 | **2.69**, 1.95, **2.55** | 2.26, 2.92, 2.51 |
| Its worst tenant | 3.7, 3.0, 2.9 | 3.5, 2.2, **3.4** | 2.7, 3.7, 3.2 |

In the pool Polars was slower in all three runs, by 7 to 21%, and under fixed caps faster in three of four. Who got the pool's memory first varied more than the rules did.

The last column began [refills](refills.md) after 100 ms without an eviction, if the pool had room for about all of the task's remote pages. It showed no gain, and was removed. The commit "Try refills that begin sooner when all would fit" has it, and the old rules.

## What lost

These are single runs of four to seven of those jobs, so 3% is noise. The commit "Try ways of making misses fewer on a full host" has each, under its letter.

| Idea | Cost over the old rules' |
| --- | --- |
| A flat bar of 23% (`g`) | 0.83 for Go and 0.94 for Varnish, but 1.07 to 1.23 for six others |
| A flat bar of 60% (`h`) | 0.64 to 0.98 for the analytics engines, and 14% more misses for Java. These two rows led to the rising bar. |
| A rising bar for the windows of streams too | No more than without it. Few faults belong to long streams. |
| A trait for signs of use: a page was faulted on, or had changed when it left (`u`) | 0.99 |
| The longest life for a page that comes back at once (`r`) | 0.97 to 1.06. Such returns are a fifth of all misses, but long lives only turn the hand faster. |
| A quarter of the trials (`t`) | 1.02 to 1.09 |
| Sparing the newest fifth of the cap from the queue of scans (`a`) · only 3 MiB (`s`) | 1.01 · 0.97 |
| A scan that returns soon never stays (`b`) · always stays (`c`) · stays if it was very soon (`e`) | 0.92, but nothing beside the rising bar · 1.09 · 0.97 |
| No queue of scans (`d`) | 1.10 |
| Fuller batches, and 60 writes in flight for 32 (`w`) | No gain beside the rising bar and `e` |

The kernel's access bits would still be the largest gain. [None of their sources is open to us](fewer-faults-under-the-same-cap.md#access-bits), and we did not look for another.
