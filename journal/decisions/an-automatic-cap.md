# An automatic cap, and changing a cap at all

**The problem.** `--local` was a guess that only a restart could change, and nothing showed what a wrong guess cost. The aim for
`--local auto`: on a skewed cache with a moving hot set, keep to a budget of stalled time with at most 1.2 times the memory of the
best fixed cap.

## What counts as stalled

| Option | For | Against |
| --- | --- | --- |
| Waits summed over threads, divided by the time | It was counted already | It passes 1 with many threads |
| That, divided by the number of threads | It is at most 1 | Idle threads hide a stalled one. Redis has six. |
| **Time in which at least one thread waits** | It is what Linux calls "some" pressure, and what Senpai steers by | It is harsh on a program with many busy threads |

An exact union needs a count of waiters that both ends of each fault change, and one lost end would pin the share at 1. So a wait is
counted only when it ends, from its start or the end of the last counted one, whichever is later. That misses the gaps between
short waits that lie inside a long one. A wait for a stalled rack is added while it lasts.

The counts used to be batched in each address space, which left up to 63 faults unreported in an idle task. Now each fault touches one
shared cache line. In a loop that does nothing else, with the dev profile on a busy machine, that took 118 ns a fault, clock included, and 368 ns
with four threads at it. A miss takes tens of microseconds.

## Who admits a change

The controller does, since it alone knows the quota. The processor blade proposes each change, one at a time for a task, and writes the
outcome in the control page. An automatic cap moves ten times a second, so it reserves 1.125 times its size, and asks again only when it has
outgrown that or holds 1.25 times. A service's new cap comes back in its next attempt's admission.

Lowering a cap had two traps. Small processes and the compressed cache are not evictable, and either could be larger than the whole new
cap, so that faults would wait for ever. The cache is now cut down at once. A small process is interrupted wherever it is and attached to,
and until then the cap stays at twice what cannot be evicted. That showed that the stub changes SSE registers, which a borrowed thread
now gets back. Without that, `a_lower_cap_is_reached_whatever_the_program_is_doing` reads a wrong sum.

## The law

The logarithm of the cap integrates the difference between the stall and its aim. A second integrator, the debt, lowers the aim after a burst.
I tuned it on a fluid model of a cache, which the law's unit tests keep. Each cell gives the memory against the best fixed cap, and the mean
stall under a budget of 5%, over 300 s. The hot set is an eighth of the data.

| Fall, rise, aim, payback | Moves every 20 s | Every 10 s | Triples at times | No cold requests |
| --- | --- | --- | --- | --- |
| 0.1, 0.1, 0.9, 10 s (my first guess) | 1.48, 3.7% | 1.81, 3.7% | 0.75, 3.9% | 1.12, 4.2% |
| 0.2, 0.2, 0.95, 40 s | 1.24, 4.8% | 1.32, 4.8% | 0.70, 4.6% | 1.12, 4.7% |
| 0.1, 0.1, 0.95, no debt | 1.20, 4.8% | 1.24, 4.8% | 0.70, 4.8% | 1.08, 4.8% |
| 0.1, 0.03, 0.95, 30 s | 1.07, 4.8% | 1.11, 4.8% | 0.76, **5.9%** | 1.02, 4.8% |
| **0.2, 0.05, 0.92, 30 s** | 1.12, 4.6% | 1.20, 4.6% | 0.74, 4.6% | 1.03, 4.6% |

My wrong guess was that rising faster is safer. When a hot set moves, its pages must be fetched whatever the cap, so most of what the cap
gains in that burst holds the old hot set. Rising too slowly breaks the budget when the hot set really grows. The distance between a page's
eviction and its return would tell the two apart. I did not try that.

The first real runs showed a second fault: loading the cache from a cap of 64 MiB ran up the whole debt, which then held the cap at 230 MiB
for 35 s. So the first ten seconds make no debt.

## Real runs

`testing/bench/bench-auto.py`, with a budget of 5%. Each cell is one run: the stalled share, and the memory over the best fixed cap's.

| Aim, and the most debt | Machine | `window` | `swell` | `zipf` |
| --- | --- | --- | --- | --- |
| 0.92, 25 s of the budget | 8 cores, two rates | 5.4%, 0.78; 5.1% | 9.0%; 7.0% | 4.0%; 5.1% |
| 0.92, 100 s | 8 cores | 4.3% | 4.9% | 5.5% |
| 0.85, 100 s | 8 cores | 3.9% | 6.1% | 5.1% |
| 0.88, 100 s (adc627f) | 32 cores, three loads at once | 4.8%, **2.36** | 6.0%, 0.97 | 3.2% |
| **0.95, 100 s** (040b3d1) | 32 cores, two loads at once | 5.2%, 1.01 | 5.4%, 0.76 | Not run |

Where no ratio is given, no fixed cap of the sweep kept to the budget. **The chosen law misses the budget by up to a twelfth, with the memory of the best fixed cap or less.**

The model was too kind. One move of a real hot set overspends more than the first law remembered, hence the larger debt. But most of that
stall is the first fetch of pages that were evicted long before, and no cap above the hot set lowers it: in the run at adc627f every fixed cap from 90 to 220 MiB stalled for
4.2 to 4.4%. A law that aims below such a plateau grows for nothing, which is the 2.36. In the runs on 8 cores that ended far over the budget, the cap mostly rose
throughout, so there was little left for it to do. Telling the two kinds of miss apart by the age of the eviction is still the next thing to try.

## A job that grows fast

A DuckDB query that grows by 2.3 GiB in a second took 11.8 s under `auto`, stalled for 66% of it, against 1.5 s under a cap that held everything. The cap rose only after stalls, and
by then the hash table was remote. It now follows the program's net growth, with a lead of a quarter of a second, and steps early when that is fast. What the law
steers is so the amount that is remote. The query took 1.6 and 1.5 s in two runs on 8 cores, with no remote fault.

Its stalled share is still 16%, all of it on first touches, and 17% under the fixed cap. The cost is that a program that loads a large data set keeps about its last
five seconds of growth local, which the cap then gives back at the usual rate. Counting gross allocation was rejected, since an allocator that frees and refills would raise the cap for ever.
