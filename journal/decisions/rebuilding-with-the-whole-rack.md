# Rebuilding with the whole rack

## The problem

A blade of 375 GB would have had one copy for an estimated 14 to 48 minutes. Its one mirror was the only source, its four pipelines did all the work, and each had one piece of 22 pages in flight.
A takeover started every copy again, and a blade that returned stayed empty.

## The roofline

Copying is cheap: in a profile of a rebuild on eight cores, `memmove` took about 3% of the time, and the kernel's zeroing of the targets' new memory 27%. The first touch of 2 MiB of a memory file took:

| Pages | Time | For each core |
| --- | --- | --- |
| Small | 1.9 ms | 1.0 GiB/s |
| Huge | 0.3 to 0.5 ms | 4 to 6 GiB/s |
| Huge, if the hypervisor must supply it | 5.6 to 5.9 ms, during which nothing else runs there | 0.34 GiB/s |

So fresh memory bounds both the rate and tenants' p99 in a virtual machine.

## Decisions

| Question | Chosen | Not built, and why |
| --- | --- | --- |
| Who copies? | A large group moves to an idle pipeline until it is whole. That is a move like any other, so it needs no new rule for ordering. | Blades that copy from each other. They would need fences of their own, and would bypass `fabric`. |
| How much is in flight? | Beside tenants on one host, batches of a page for every four requests. Otherwise a window that grows until chunks queue. | A fixed window, which is seconds of queue on a slow link. |
| From where? | Each round of the pipelines gives a blade another partner. | Random pairs, which make the [full mesh](placement.md). |
| How to resume? | Each replica keeps its tail from the end of the attempt, and lists its later changes. Those pages are copied again. | Comparing digests, which reads both copies in full. |

## Figures

`bench-faults.py rebuild --only drained --size 24GiB` moves 3 GiB, on 32 cores with 16 blades. Cells are GiB/s and tenants' p99 in ms, each as the median and the worst of three alternating runs.
The machine's host was busy: at 2 M operations a second p99 was often several milliseconds with no rebuild, and hundreds in the first round.

| Version | 0.1 M operations a second | 2 M | Saturated |
| --- | --- | --- | --- |
| 2f406823 | 1.5, 0.79 · 1.2, 4.8 | 0.45, 0.26 · 23, 342 | 0.22, 0.20 · 4.7, 23 |
| The decisions above, with small pages | 2.2, 1.9 · 3.7, 4.6 | 0.92, 0.60 · 18, 1,921 | |
| Huge pages, and small ones for a while after a slow one | 3.4, 0.81 · 3.0, 33 | 0.99, 0.75 · 43, 709 | 0.98, 0.86 · 4.4, 5.2 |
| Huge pages, touched wherever the kernel likes | 4.4, 4.0 · 5.9, 7.2 | 2.8, 1.9 · 238, 596 | |
| Huge pages, touched on random cores, which is nearest to what was kept | 4.0, 3.0 · 12, 13 | | |

These were trial builds, from before blades packed their pages. In the last two columns they rested 2 µs for each page, where the code now rests for each request. The parts of the second row were not measured apart.
**Tenants' p99 still rises several times,** except at saturation, where it rose 1.6 times.

**The code that was first kept did worse than those trials.** It was timed only once, at 2869a38c, on eight cores with four blades and 3 GiB, on a machine whose hypervisor takes free memory back:

| GiB/s · p99 in ms | 0.02 M operations a second | 0.5 M | Saturated | Between network namespaces, at 0.02 M, twice |
| --- | --- | --- | --- | --- |
| 2f406823 | 1.8 · 0.54 | 1.7 · 1.0 | 0.16 · 0.77 | 0.64, 0.61 · 0.9, 0.8 |
| 2869a38c | 0.87 · 6.5 | 0.56 · 6.6 | 0.57 · 2.8 | 0.56, 0.66 · 3.1, 3.2 |

That p99 is the time of one cold huge page, so the likely cause is that rebuilds now take those, with two touching threads for each blade. A trial there with four gave 3.6 GiB/s at the lightest load,
and one with small pages 1.7 GiB/s at 1.7 ms. [The second round](#the-second-round) confirmed that cause.

On nine machines, a destroyed host's 17.8 GiB were rebuilt under 22 programs at 0.28 GiB/s. Each page crosses the switch's link twice, and that link carried about 0.5 GB/s in all.

## The second round

The targets are 5 GiB/s at light load and 2 at full load, with tenants' p99 at most doubled. **Both rates are missed, and p99 is about doubled only at saturation. Below saturation, 1f194d9 is still up to twice as quick.**

Unless a row says otherwise, figures are single runs of `bench-faults.py rebuild` on eight cores of a busy machine, with four blades and 3 to 8 GiB under load. Four groups copy in such a drain.

### Fresh memory

A profile of 70d4aa69's way, with four touching threads for each blade, put 37% of the eight cores in zeroing cold huge pages. Another 27% were idle. These are drains at 0.02 M operations a second, where p99 is 0.1 to 0.3 ms beforehand.

| Who touches | Commit | GiB/s | p99, ms |
| --- | --- | --- | --- |
| Two threads for each blade, in huge pages | 70d4aa69 | 0.84, 1.0, 1.7 | 8.4, 7.7, 7.2 |
| Four such threads | ea9095ad | 3.6, 1.2 | 1.8, 14 |
| Those until a page is slow, and then the lanes | ea9095ad | 1.8 | 4.6 |
| The lanes, in small pages | ea9095ad | 1.3, 1.6, 2.1 | 3.0, 2.2, 3.2 |
| **The same, with a rest after every batch** | bb05fc62 | 0.98, 1.6, 1.8 | 0.70, 0.43, 0.33 |
| That, helped by yielding threads on random cores | 0846c36b | 2.1, 2.6 | 0.56, 0.44 |
| 1f194d9, whose pool is private memory | | 1.9, 2.6, 2.6 | 1.2, 0.49, 0.57 |

The helpers lost in the kill that follows the drain, with 1.9 and 1.7 GiB/s against 3.0 and 3.2. Helpers that keep to idle cores gave 1.5 and 1.5 on sixteen cores, against 1.5 and 1.4.
They are in the commit "Prefault a rebuild's small pages on idle cores".

**Wrong guesses.** That four threads were the cure: their 3.6 did not repeat, and probably met memory that the run before had just freed. A huge page then takes 0.2 ms, and otherwise 5.
That small-page helpers hurt p99: the first trial had left them short slices, with which a yield gives up almost nothing.

### Rests

A trace of one core at 0.5 M operations a second showed the pipeline, the source and the target passing it among themselves for over 2.5 ms. The tenant could send nothing, and so earned no rest.
Its backlog then earned a long one. Both sides lost.

| Rest after a batch | Drained: GiB/s · p99 in ms | Killed |
| --- | --- | --- |
| 8 µs for each request that came during it | 0.39 · 4.8 | |
| 30 µs, and 6 for each such request | 1.4 to 1.6 · 0.68 to 0.90 | 1.8 to 2.4 · 2.4 to 58 |
| **The same, and requests during the rest prolong it to 0.5 ms** | 1.0 to 1.1 · 0.55 to 0.72 | 1.3 to 1.5 · 2.0 to 4.1 |
| The same, to 0.25 ms | 0.91 to 1.2 · 0.77 to 2.2 | 1.5 to 2.1 · 1.5 to 13 |
| 70d4aa69, one run | 0.90 · 3.2 | 0.78 · 2.8 |
| 1f194d9, two runs | 1.1, 2.1 · 2.3, 0.82 | 1.9, 2.7 · 2.0, 0.75 |

The ranges are of three alternating runs. In two other runs the second row left tenants 110 ms behind, so it lost in spite of its rate.
At saturation the chosen rule gave 0.49 and 0.75 GiB/s, at 2.1 and 2.2 times the p99 before. 1f194d9 gave 0.17, at 1.0 to 1.2 times.

On a quiet machine of 32 cores that keeps its memory, with 24 GiB under load and one kill each:

| GiB/s · p99 in ms | 0.1 M operations a second | 2 M |
| --- | --- | --- |
| 1f194d9, twice | 2.7, 2.6 · 0.6, 0.61 | 1.1, 1.1 · 3.4, 6.6 |
| 70d4aa69 | 1.8 · 1.3 | 0.52 · 15 |
| As chosen | 1.2 · 0.39 | 0.64 · 7.6 |

So where huge pages are warm, small ones buy their p99 with a third of the rate at light load.

### Where the time goes

This is a profile of eight cores at 1.6 GiB/s and light load, just after a kill.

| What | Share of the cores | µs for each page |
| --- | --- | --- |
| Lanes in the kernel: the targets' faults, and wake-ups | 32% | 6.2 |
| Lanes' own code, which is mostly polling | 40% | |
| Freeing the dead blade's memory | 12% | |
| Copying | 7% | 1.4 |

A group has one batch under way, so export, relay, import and rest add up, to about 9.5 µs a page. That is 0.4 GiB/s for each group, and the benchmark's blade has four whatever its size.
5 GiB/s would need thirteen groups at once. We did not show that it scales so far: sixteen clients on eight cores gave only 1.7. Eight threads that do nothing but touch one memory file reach 4.1 GiB/s.

`pwrite` fills a fresh page in 1.9 µs, where a fault alone takes 3.3. But the file's lock holds a blade to 1.8 GiB/s, so it was not built. Batches of 48 to 128 pages gained at most an eighth, and mostly raised p99.

## Thousands of small groups

A program of 4 MiB has groups that hold half a MiB or nothing. Each still takes a dozen round trips and a commit, and four ran on a pipeline. Now 64 under 64 MiB do.
With 64 pages in flight for each, they could fill a link, so the switch queues them for each pair of blades.

| About 380 groups and 200 MiB, with 2 ms added to the switch's round trips | Seconds |
| --- | --- |
| Four at a time | 0.89, 0.83, and 3.6 in a first run |
| 64, of which four send pages (a6c042ae) | 0.79, 0.88 |
| **64, of which as many send as a shared window allows** (d9c96d60) | 0.47 |

With no delay, both the first and the last took 0.29 s in one pair of runs. With 10,000 programs on eight machines, the rack was whole after 36 s, where it had taken 66.

## What wider spread costs

These follow from the placement, for 16 blades and 32 pipelines.

| | Fixed pairs | Now |
| --- | --- | --- |
| Sources of a rebuild · pipelines that copy | 1 · 4 | 4 · up to 32 |
| Pairs of deaths that lose something, of 120 | 8 | 32 |
| The share of the rack's memory that such a pair loses | 1/8 | 1/32 |
| Links from pipelines to blades | 64 | 64, and one for each further pipeline of a region that stays on two blades |

The expected loss from two deaths at once is the same, and a task is on no more blades than before, so one death's domain is too. Some loss is four times as likely for each second with one copy,
and trial rebuilds were about three times as quick. With fewer than six blades the pairs stay fixed, since most double failures would otherwise lose something.

## A wrong turn

The built-in `rebuild_rate` went from 1 to 8 GiB (2869a38c). Every log replays from the built-in classes, so a released cluster's volume no longer opened. It is back at 1 GiB, for each group.

## Left

- Between hosts the switch's link is the limit. Only copies from blade to blade would lift it.
- One group is copied by one pipeline, at about 0.4 GiB/s. Sharing a large group among several lanes is the next thing to try.
- A rebuild after a death uses only as many targets as the dead blade had pipelines, which keeps the links few.
