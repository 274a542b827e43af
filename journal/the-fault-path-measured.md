# The fault path, measured

The aim was to halve the slowdown of programs that nobody had tuned to. **It was missed: their geometric mean rose from 4.8 to 5.3.**
The five programs that the work was tuned to went from 9.7 to 6.9.

Old is commit 6ad22e0, whose default is sockets. New is 60b4a2a, or c6c35ce where marked †, whose default is shared memory. They took
turns on an otherwise idle 32-core machine, against the same native runs: `scripts/bench-tenants.py MODE --other OLD --repeats 3`.
Cells are medians and ranges. No answer was wrong.

## Slowdown at 25% local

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
three quarters of g++'s misses, so its absence was the first guess for clang. [Forcing it on did not help](holding-a-faulting-thread.md#what-we-got-wrong), in one run.

## The other targets

| What | Target | Old | New | Verdict |
| --- | --- | --- | --- | --- |
| One miss, mean; two runs | 35 µs; roofline 22 | 114 (one run), or 72–74 in shared memory | 37 | Missed |
| The same on sockets | 60 µs; roofline 42 | 114 (one run) | 67–71 | Missed |
| Processor time for a miss | 60 µs | 296 | 178; 305 on sockets | Missed |
| Memory over the cap: Go, memcached, Redis; one run † | 1.05 times, plus 4 MiB | 1.20, 1.22, 1.15 | 1.06, 1.04, 1.06 | Met |
| `./configure && make`; two runs † | 1.2 | 1.64–1.71 | 1.42–1.48 | Missed |
| A cache's p99 at 50% † | Twice the native 0.7 ms | 2.3 (1.8–2.6) | 1.8 (1.6–1.9) | Missed |
| `BGSAVE` at 110%; one run † | 1.3, with p99 at most doubled | 1.13; p99 4.2 times | 0.97; p99 2.8 times | Time met, p99 missed |
| `BGSAVE` at 50%; one run † | 3, with p99 at most doubled | Not run to its end | 4.6; p99 1.7 times | Time missed, p99 met |

## What went wrong in the measuring

The held-out programs were first timed only after all the tuning, and took far longer than was allowed for. That is why clang has one run,
and why other shares, sockets, swap and the crowd have none. A second, smaller held-out set, timed halfway, would have shown the losses in time.
