# Pages leave by the packet

## The problem

On 32 quiet cores, with ten pipelines between hosts, the rack carried 1.28 M operations a second at a p99 of 3.9 ms. The target is 2 M at 2 ms.

| Of the busy time, in one profile of the whole machine | Share |
| --- | --- |
| The kernel's copies | 11% |
| Waking threads | 11% |
| Our own copies | 10% |
| The cipher | 9% |

That profile also had the machine idle for 48%, and we took this for the largest cost. **That was wrong:** its window must have passed the load's edge. Counted during the load, the tasks' cores were 74% busy, the switch's 99%, and the blades' 91%.

Ports and blades sent nothing until a turn's end, and a switch only after 128 KiB. A blade reads a hundred fetches in one call, so a deep port's requests moved as one convoy, and stages waited for each other.

## What was tried

One pipeline, two clients 128 deep, and a core for each of the four hosts, on a machine whose other cores were full. Cells are the median and range of six interleaved runs, which differ by half among themselves.

| Change | Thousands a second | p99, ms |
| --- | --- | --- |
| None | 182 (151–260) | 3.9 |
| The switch sends after 60 KiB | 257 (171–294) | 2.6 |
| **So do ports and blades** | **253 (138–303)** | 2.7 |
| And those two do not read a flood to its end | 240 (191–369) | 3.5 |
| And the switch reads one for only 100 µs | 235 (207–337) | 3.8 |
| Only no reading of floods | 174 (114–255) | 5.1 |
| Only Reno in place of BBR | 208 (137–257) | 3.6 |

Every link to another host now sends after 56 KiB, which fills one of TCP's largest packets. Links beside urgent frames already did. These runs do not show that ports and blades add anything to the switch's gain.
The settings are in the commit "Keep the settings of the sweep of sends".

## On 32 quiet cores

**The target is missed, since the cores are full.** An operation takes about 20 µs of all hosts together, polling included, and 2 M on 32 cores would allow 16.
Cells list three runs of 1.5 s. The hypervisor took cores away during the last run of each row with the change.

| Pipelines · cores of each blade · clients · depth | Change | Millions a second | p99, ms |
| --- | --- | --- | --- |
| 10 · 5 · 20 · 128 | Before | 1.28, 1.32, 1.28 | 4.1, 3.8, 3.9 |
| | **After** | **1.40, 1.42, 1.26** | 3.6, 3.7, 5.0 |
| | With less reading of floods too | 1.34, 1.30, 1.47 | 3.9, 3.8, 3.4 |
| 14 · 4 · 28 · 64 | Before | 1.22, 1.27, 1.23 | 4.2, 3.8, 4.0 |
| | After | 1.17, 1.28, 0.98 | 4.2, 3.8, 5.4 |
| | With blades' lanes unpinned too | 1.12, 1.30, 1.31 | 4.9, 3.8, 3.7 |
| | With Reno too | 1.26, 1.26, 1.19 | 3.9, 3.6, 3.9 |
| | With blades that never poll too | 1.22, 1.38, 1.16 | 3.9, 2.9, 3.8 |
| 12 · 6 · 12 · 128 | After | 1.55, 1.50, 1.09 | 2.2, 2.6, 4.9 |
| 12 · 5 · 12 · 192 | After | 1.71, 1.49, 1.19 | 3.4, 4.1, 6.1 |
| 16 · 4 · 16 · 128 | After | 1.34, 1.24, 1.11 | 4.3, 5.0, 5.7 |

So the gain is at most a tenth, and none where the blades' cores bind. The other cases of `bench-hosts.py` ran once each, on eight cores:

| Case | Before | After |
| --- | --- | --- |
| Deep · thin · NBD, thousands a second | 201 · 103 · 215 | 205 · 122 · 230 |
| A reader beside bulk: p50 · p99, µs | 119 · 371 | **155 · 436** |
| A program beside bulk: mean miss, µs | 467 | 450 |
| A reader on a full link from the switch: p50 · p99, ms | 18 · 46 | 19 · **132** |

The two that got worse need more runs. A lone miss, which this does not touch, took 74 µs in one earlier run, of which a lone read is 41. The target is 60.

Not tried: opening pages in the buffer into which they were read, which would save at most half of our own copies. Striping a large tenant over a pipeline for every six of its cores is in the commit "Stripe a large tenant over several pipelines between hosts", but its benchmark did not page, so it was left out.

## Uneven copies

On [a real rack](../measurements/where-a-racks-time-goes.md#the-hard-cases-that-it-found), seven blades held twice as much as nine. Six pipelines have only twelve home blades, and a home was passed over only once a quarter of its 1 TiB was taken.
On six hosts or more, it is now passed over when it holds an eighth more than the mean.

| 128 growing tasks on 16 hosts: the fullest blade over the emptiest · links | Before | After |
| --- | --- | --- |
| 4 pipelines | 1.29 · 16 | 1.06 · 19 |
| 6 | 2.37 · 24 | 1.02 · 42 |
| 8 | 1.00 · 32 | The same |
| 10 | 1.44 · 40 | 1.36 · 47 |

More links mean smaller batches. That cost has not been measured.
