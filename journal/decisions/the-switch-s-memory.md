# The switch's memory

## The problem

The target is 512 MiB at full size. `testing/bench/scale.py rack` once took the active switch to 536 MiB on a busy machine, and
to 192 MiB on a quiet one. We first suspected a cost for each task. A heap profile showed about 8 KiB of that, and that the rest was
writes queued for blades. The 10,000 tasks start with 16 writes each, which is 1.3 GB in two copies, and the switch held
whatever part of it the blades had yet to take. Every queue had its bound, and their sum had none that mattered.

To make that repeatable, we stopped all memory blades for 300 ms in every 330 while the tasks started. Each figure is one run on
32 cores, with 32 pipelines.

| Step, each with those above it | Peak, MiB | Two seconds later |
| --- | --- | --- |
| Before | 927 · 1,300 | 225 · 186 |
| A group has one write at a time on a link with over 512 KiB queued, and an idle group frees its tables | 1,014 | 1,000 |
| A pipeline keeps 4 MiB of waiting writes, and the rest wait without their data | 741 · 727 | 731 · 717 |
| A thread keeps 8 MiB of spare buffers in all | 615 | 604 |
| The same, with the allocator mapping blocks from 1 MiB and not 4 (not kept) | 517 | 499 |
| **1 MiB of waiting writes and 4 MiB of spares** | 421 | 410 |

## Wrong guesses

The first step only moved the pages from the links' queues to the groups' backlogs. It also kept each queue under the 2 MiB
at which a buffer is freed and not kept as a spare, so all 32 spares of each thread grew large and stayed. And we sized
the first budgets for 16 pipelines, where the rack had 32.

## Options passed over

| Option | Why not |
| --- | --- |
| Stop reading ports while a blade's link is full | One stalled blade would stall every group of the pipeline. |
| Send a write back at once | Its port sends it again at once, and both spin while the blade needs the core. |

A write that waits without its data is sent back only when its turn has come, with the `Retry` that ports have always known.
The simulator's tables are small, so it keeps at most one page a pipeline and takes that path all the time.

## The price

Three runs each of `bench pages --seconds 2 --size 2GiB`, in turn, on a machine that grew slower as they went:

| Options | Before, M/s | After | p99 before, ms | After |
| --- | --- | --- | --- | --- |
| None | 4.6 · 5.1 · 4.5 | 5.0 · 4.9 · 4.4 | 1.6 · 1.5 · 1.7 | 1.5 · 1.6 · 1.8 |
| `--scattered` | 2.6 · 2.7 · 2.4 | 2.6 · 2.6 · 2.3 | 5.4 · 5.1 · 7.1 | 5.3 · 5.9 · 12.2 |
| `--scattered --uniform` | 2.1 · 2.1 · 1.9 | 2.2 · 2.0 · 1.8 | 13 · 18 · 31 | 20 · 26 · 40 |

The last row's tail may really be longer.

## Left

After such a storm the switch stays near its peak, where it used to fall back: its buffers are now small enough to lie in the
allocator's heaps. And a deep backlog keeps its data, so there the only bound is 1 MiB for each port.
