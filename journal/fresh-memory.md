# Fresh memory on a blade

## The problem

Rebuilds ran at 0.5 GiB/s whatever the load, and a write that needed a new frame could stall its lane for milliseconds. A profile
of a rebuild put over half of all time in the kernel's zeroing of huge pages. A small C program then showed that the virtual
machine's host takes free memory back after about two seconds, and is slow to return it:

| First touch of 2 GiB | GiB/s |
| --- | --- |
| Huge pages, 1 · 4 · 16 threads | 0.30 · 1.40 · 2.96 |
| Huge pages that were freed a moment ago, 1 thread | 13.2 |
| Small pages, 1 · 4 threads (partly from memory that the host had not taken) | 1.32 · 4.80 |

## Options

| Option | Result |
| --- | --- |
| The lane takes the fault | 6.5 ms for each huge page, with every group of the lane waiting |
| Small pages | Quicker here, but a killed blade takes far longer to tear down, and every read pays in TLB misses. Not built. |
| One thread touches a few blocks ahead | Rebuild at 0.46 to 0.51 GiB/s, with that thread always busy |
| Up to six threads, and 0.6% of the blade ahead | 0.52 GiB/s. A new blade is small, so it was allowed two blocks, and so two threads. Not committed. |
| Another thread whenever the pool runs dry, up to 12; they and their blocks go after an idle second | Chosen |

**Wrong guess:** that the last would show at once. On a machine at a load of 75 it also gave 0.48 to 0.50 GiB/s. The scheduler's
counters then showed five to seven touching threads keeping up, and the lanes waiting for their cores. On the idle machine it
gives 0.84 to 1.01 GiB/s; we have no idle figure for the one thread, so the gain is not shown.

## What is left

The target is 2 GiB/s. A blade's groups sit on four pipelines, and each copies one chunk of 64 pages at a time, in two round trips
through a lane that is also serving tenants: about 1 ms a chunk. Exporting the next chunk while the last is being imported is the
next thing to try. Larger chunks would lengthen tenants' waits, which already miss their target.

With no fault at all, the slowest request of a run takes about 30 ms on this machine, at the baseline too. We suspect the host's
handling of free memory and have not confirmed it. It hides whether a blade's crash costs under 20 ms.
