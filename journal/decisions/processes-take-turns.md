# Processes take turns

**The problem.** Four compilers under one cap evict each other's pages, though one or two would fit. At 25% local a build with clang took 1.7 M misses, and eight times its native processor time.

**The roofline** is a build whose compilers run one at a time and never miss. That costs no processor time, so on a full host it is free. On idle cores it loses the build's parallelism: 2.2 times for the clang job, and 3.8 for rustc.

Figures are single runs of the jobs of `bench-tenants.py` at scale 0.25, each alone on eight cores of a busy machine. A cell is slowdown · processor time over native · thousands of misses.

| Running processes may use | clang at 50% | The Go build at 50% | clang at 25% | rustc at 25% |
| --- | --- | --- | --- | --- |
| Any amount, as before | 1.72 · 3.1 · 218 | 2.23 · 3.1 · 376 | 3.27 · 8.1 · 1,744 | 5.33 · 8.9 · 358 |
| The cap | 1.53 · 1.8 · 15 | 2.24 · 3.0 · 291 | | |
| 1.5 caps | 1.49 · 2.5 · 103 | 2.17 · 3.1 · 366 | | |
| From 1.25 caps, until they stall for 40% | 1.57 · 2.8 · 178 | 2.20 · 3.0 · 315 | | |
| **From one cap, until they stall for 10%. A new one counts for the size at which others ended.** | | 2.17 · 2.8 · 282 | 3.02 · 3.4 · 135 | 3.17 · 2.6 · 50 |
| The same, from two caps | | | 2.67 · 3.7 · 251 | 3.73 · 5.0 · 147 |
| The same from one cap, counting 0.6 of that size | | 1.99 · 2.7 · 277 | | |

What ships lies between these: 15% on spare cores, 5% on a full host, and 0.75 of the size. The feedback is there because a process's size overstates its need if most of it is cold.
It also ends a hold whose runners turn out to spin for the held process, since they then do not stall.

120 small files for gcc, at 50% local and traced, went from 7.3 · 10.0 · 634 to 4.8 · 4.1 · 64.

**Four builds at once** shared eight cores at 50% local, traced: clang, rustc, g++ and those small files. In two alternating runs each, they took 3.75 and 3.65 times their native time at 2f406823, and 2.30 and 2.22 with turns.
Processor time fell from 5.0 to 2.3 times native, and misses from 1.26 M to 0.12 M. That build also had the two small changes for scarce cores in [what light paging costs](../measurements/what-light-paging-costs.md).

Alone at 25%, what ships gives 3.3 for clang and 3.4 for rustc, against a target of 3. Most of that is the lost parallelism. javac is one process, gains nothing, and takes 3.7.

**The Go build gains little.** Two of its 113 compilers take 181 and 142 MiB, against a cap of 89, and each runs alone. Most of its misses are theirs.

| How to hold a process | Verdict |
| --- | --- |
| Stop its threads | Not built. A traced thread's blocking calls would be interrupted. |
| **Leave its faults unanswered** | Built. The program cannot tell it from a slow rack, and a process that needs no page runs on. |

A fault that eviction or the tracer may be waiting for is always served. The first sketch rotated every 4 s, which would have stopped a server's workers for ever in turns.
So a process with a socket is never held, and none is after its first 20 s. A build whose units take longer thrashes as before.

**A server's helpers waited for it.** An outside check found that beside a busy process that outgrows the cap, each helper of 12 MiB was held for its whole 20 s. A hold pays only if those ahead will end, and if the
held one would add much to their faults. So nobody now waits for an old process, and small ones pass up to a quarter of the largest runner's size.

**Wrong guess:** that the classic aim of half the time stalled would do. A thread that spins for a page counts as running too, so the fourth row hardly held anything.
