# The fault path, measured

The aim was to halve the slowdown at 25% local. **The five programs that the work was tuned to went from 9.57 to 4.79, which is half. Four held-out programs went from 4.71 to 3.20, which is not.**

Old is commit 6ad22e0, whose default is sockets. New is 393c3d8 at 25%, and adc627f at other shares; its default is shared memory. They took
turns on an idle 32-core machine of AMD family 25, against the same native runs: `testing/bench/bench-tenants.py MODE --other OLD --repeats 3`.
Cells are medians and ranges. No answer was wrong.

## Slowdown

A roofline is native time plus LRU's scattered misses at 22 µs each, or 42 on sockets, shared among the threads. They were computed on a faster machine. The target is
1.5 times the roofline, which only Redis and g++ meet, at 50%. Swap is a file on disk behind a memory cgroup, in one run.

| Program | 25%: old | New | Roofline | Swap | 50%: old | New | Roofline | 25% on sockets | Roofline |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| g++ | 3.26 | 2.21 (2.20–2.26) | 1.2 | 5.1 | 1.63 | 1.41 (1.35–1.52) | 1.0 | 3.59 (3.30–3.69) | 1.4 |
| Redis | 6.03 | 3.05 (2.98–3.27) | 2.0 | 9.0 | 3.97 | 2.07 (1.99–2.11) | 1.5 | 6.81 (6.52–7.12) | 2.9 |
| memcached | 12.5 | 5.29 (5.21–5.51) | 2.3 | 23 | 7.00 | 3.69 (3.65–3.84) | 1.7 | 9.83 (9.36–10.0) | 3.5 |
| Go | 14.0 | 5.77 (5.71–6.03) | 2.1 | 24 | 8.35 | 4.22 (4.05–4.42) | 1.7 | 11.1 (10.3–11.2) | 3.2 |
| Java | 23.3 | 12.2 (12.2–13.2) | 2.4 | Over 25 | 8.45 | 6.98 (5.28–7.56) | 1.5 | 20.8 (20.2–20.8) | 3.7 |
| Geometric mean | 9.57 | 4.79 | | | 5.02 | 3.17 | | 8.89 | |

On sockets the gain is small, and g++ and Redis are slower than before. Most of the gain needs shared memory between the parts.

| Held-out program, old · new | 25% | 50% | 75% | 100% |
| --- | --- | --- | --- | --- |
| Varnish | 1.49 · 1.45 | 1.25 · 1.23 | 1.14 · 1.18 | 1.11 · 1.10 |
| Tarantool | 10.8 · 4.16 | 7.37 · 3.36 | 3.67 · 2.67 | 1.42 · 1.18 |
| A Go build | 6.98 · 4.62 | 2.72 · 2.40 | 1.47 · 1.50 | 1.08 · 1.12 |
| DataFusion | 4.39 · 3.77 | 3.58 · 2.69 | 2.55 · 1.31 | 1.27 · 1.22 |
| Geometric mean | 4.71 · 3.20 | 3.08 · 2.27 | 1.99 · 1.58 | 1.21 · 1.15 |
| Target | 2.2 | 1.5 | 1.2 | 1.1 |

The old commit took 1.15 to 1.2 times its cap, and the new one takes 1.05 at most. The change of layout cost nothing: in a later run 393c3d8 and 040b3d1
gave 3.36 and 3.38 for the held-out programs, and 4.87 and 4.82 for the five. The same binary so gave 3.20 on one day and 3.36 on the next.

## What stops it

| Evidence | Meaning |
| --- | --- |
| Tarantool takes 690,000 faults and waits 15 µs for each, with about 6 µs more in the kernel's trap. Its native run takes 3.7 s. | A miss on one thread is at the floor of 22 µs. Only fewer misses could help, and the choice of victims is near LRU's. |
| Varnish is at 1.45, and was at 1.49. | It could not be halved, so the other three would have had to gain 2.5 times each. |
| The Go build takes 1.6 M faults at about 50 µs, and DataFusion 190,000 at 97. | With many threads, faults wait for eviction, whose TLB flush takes about 50 µs on this virtual machine. |
| Java with one evictor thread · three: 16.0 · 12.4. With read-ahead always on · on trial: 14.3 · 12.4. Go without · with spinning faults: 12.7 · 5.8. | These are those changes' own gains, in single runs. |
| 32 tenants on 32 cores use 231 µs of processor time for each miss. | With no idle core, nothing that hides latency helps, and the time is all in traps, copies and switches. |

## The other targets

The crowd ran on the machine above. The rest ran on one of family 26 at 393c3d8.

| What | Target | Old | New | Verdict |
| --- | --- | --- | --- | --- |
| One miss, mean | 35 µs | 61 | 23 | Met |
| The same on sockets | 60 µs | 91 | 44 | Met |
| Processor time for a miss | 60 µs | | 123 | Missed |
| Memory over the cap | 1.05 times, plus 4 MiB | 1.15 to 1.22 | 1.03 to 1.04 | Met |
| 32 tenants at 50% | 4 | 10.7 (10.4–11.0) | 10.6 (10.5–11.3) | Missed, with no gain |
| `./configure && make` | 1.2 | 1.81 | 1.42 (1.33–1.50) | Missed |
| A cache's p99 at 50% | Twice the native 921 µs | 2,295 | 1,512 | Met |
| `BGSAVE` at 110% | 1.3 | 0.84 | 1.08 | Met. In a later run its p99 rose from 1.5 to 15 ms, and natively to 8.8. |
| `BGSAVE` at 50% | 3, with p99 at most doubled | 6.12 | 2.80 (2.61–3.23); p99 2.0 times | At the edge |
| A tenant of 18.3 GiB at 25% | | Not run | 5.56, one run on 16 cores | |

Not measured: the held-out programs on sockets or on swap, and swap at other shares.

## The first measurement, which was a loss

New is 60b4a2a here, or c6c35ce where marked †. The untuned programs' geometric mean rose from 4.8 to 5.3. We then tuned to clang and Polars, and
held out a Go build and DataFusion in their place. [Paying for guesses](../decisions/paying-for-guesses.md), [relocated tables](../decisions/relocated-tables.md) and
[evicting in batches](../decisions/evicting-in-batches.md) record what that found.

The target for the five is 1.5 times the roofline, and for the others a geometric mean of 2.2. None was met. A roofline is native time
plus LRU's scattered misses at 22 µs each, shared among the threads. They were computed on a faster machine (family 26), where the old commit's five
slowdowns were 2.6, 5.2, 11, 11 and 18.

| Program | Old | New | Roofline | Processor time over native, old · new |
| --- | --- | --- | --- | --- |
| g++ | 2.89 (2.82–2.96) | 2.55 (2.49–2.55) | 1.2 | 7.4 · 9.1 |
| Redis | 7.21 (5.89–7.44) | 3.78 (3.41–4.80) | 2.0 | 25 · 29 |
| memcached | 11.9 (11.5–12.3) | 6.56 (6.51–7.21) | 2.3 | 58 · 43 |
| Go | 14.2 (13.6–14.4) | 8.38 (8.04–8.67) | 2.1 | 39 · 30 |
| Java | 24.8 (24.8–25.0) | **28.9** (28.4–29.4) | 2.4 | 72 · 84 |
| Varnish, held out | 1.43 (1.41–1.44) | **1.53** (1.47–1.54) | | 3.8 · 4.2 |
| Tarantool, held out | 12.1 (11.6–12.9) | 5.00 (4.98–5.03) | | 40 · 41 |
| Polars, held out † | 6.07 (5.99–6.39) | **9.40** (9.12–9.51) | | 21 · 29 |
| clang, held out, one run † | 4.91 | **10.8** | | 17 · 55 |

The losses were not profiled. Two things show in the counts. Java and Polars wait 92 and 118 µs for a fault, where the others wait 15 to 49.
And 99% of clang's six million faults were remote. The compressed cache is now off while misses are quick, and under the old commit it served
three quarters of g++'s misses, so its absence was the first guess for clang. [Forcing it on did not help](../decisions/holding-a-faulting-thread.md#what-we-got-wrong), in one run.

## What went wrong in the measuring

The held-out programs were first timed only after all the tuning. A second, smaller held-out set, timed halfway, would have shown the losses in time.
Several runs were spoilt by builds on the same machine, and were taken again.
