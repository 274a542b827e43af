# Pages leave by the packet

## The problem

On 32 quiet cores, with ten pipelines between hosts, the rack carried 1.24 M operations a second at a p99 of 4.1 ms. A profile of the whole machine showed that **48% of its time was idle**.

| Of the busy time | Share |
| --- | --- |
| The kernel's copies | 11% |
| Our own copies | 10% |
| Waking threads | 11% |
| The cipher | 9% |

That is 13.5 µs for an operation, polling included, so 32 cores could carry 2.4 M. No one cost is large, and the idle half is.

Ports and blades sent nothing until a turn's end, and a switch only after 128 KiB. A blade reads a hundred fetches in one call, so a deep port's requests moved as one convoy, and each stage waited for the one before it.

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
The settings are in the commit "More knobs", 4a7671a8, which is not on the main line.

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
