# Failures, measured

Silent parts cost far less than they did, and rebuilds are faster. Crashes cost about the same, and a killed switch somewhat more. The
[rate on sockets](../decisions/pages-by-reference.md#why-it-was-removed) got worse.

## At the end

6ad22e0 and 8caf0df took turns three times on a 32-core machine of AMD family 26. Cells are the median and the worst run, in milliseconds. No answer was wrong.

| What | Target | Old | New | Verdict |
| --- | --- | --- | --- | --- |
| Longest stall: no fault | 10 | 33 · 35 | 34 · 48 | Missed |
| A blade is killed | 20 | 36 · 38 | 28 · 44 | Missed |
| The switch is killed | 40 | 48 · 51 | **57 · 71** | Missed. At 393c3d8 it was 45 · 50, against 42 · 47. |
| A blade is silent: reads | 150 | 913 · 965 | 21 · 27 | Met |
| The switch is silent | 300 | 1,040 · 1,711 | 139 · 147 | Met |
| The switch and the leader are silent | 300 | 1,191 · 1,191 | 194 · 197 | Met |
| Declaration to last notice: library · programs | Median 10, worst 50 | 13 · 17; 32 · 41 | 9.3 · 10; 19 · 31 | Met for the library |
| Kill to last notice: library · programs | 50 | 31 · 39; 87 · 95 | 28 · 33; 66 · 90 | Met for the library |
| A paged cache's longest request: no fault | | 308 · 444 | 282 · 350 | |
| A blade is killed | | 920 · 944 | 235 · 546 | |
| The switch is killed | | 702 · 968 | 370 · 457 | |
| A blade is silent | 150 | 2,184 · 2,479 | 817 · 927 | Missed |
| The switch is silent | 300 | 2,449 · 2,512 | 458 · 720 | Missed |

The cache's p99 is within a tenth of its longest request in every row, because [its stall is a backlog](../decisions/a-silent-blade.md).

Later, in 18 runs with library tasks, the last notice came 12 ms after the declaration at the median and 20 at worst. In 17 runs with programs it came after 22 and 28.
So the median of 10 is missed there. The target asks for 100 runs, and we ran out of time.

Rebuilds vary more from hour to hour than from commit to commit. The target is 2 GiB a second, with tenants' p99 at most doubled:

| Run, median of three | After a kill: GiB/s, and p99 over before | In a drain |
| --- | --- | --- |
| 393c3d8 · 6ad22e0 | 2.2 and 4.1 · 0.86 and 1.6 | 1.3 and 9 · 0.76 |
| 040b3d1, beside other work | 2.2 and 1.8 | 2.0 and 5.5 |
| 8caf0df, beside a build | 0.25 and 1.5 | 0.89 and 3.8 |
| 8caf0df · 6ad22e0 | 1.3 and 5 · 0.64 and 4.6 | 0.94 and **26** · 0.50 and 1.6 |

A rebuild is about twice as fast as it was, and in a drain tenants pay for that with a p99 of 8 ms, where it was 3.

## Halfway

Old is commit 6ad22e0, whose default is sockets, and new is a3c25a8, whose default is shared memory. They took turns three times on an otherwise
idle 32-core machine, with [the performance page's commands](figures-from-a-dozen-commits.md#failures). Cells are medians and ranges. No answer was wrong.

| What | Target | Old | New | Verdict |
| --- | --- | --- | --- | --- |
| Longest stall, ms: no fault | 10 | 8 (4–20) | **17** (15–17) | Missed |
| A blade is killed | 20 | 11 (9–12) | **21** (10–53) | Missed |
| The switch is killed | 40 | 44 (43–45) | 38 | Met |
| A blade is silent: reads | 150 | 929 (892–982) | 20 (11–20) | Met |
| The same: memcached under `run` | 150 | 1,790 (1,778–2,042) | 212 (102–293) | Missed |
| The switch is silent | 300 | 1,040 (1,040–1,053) | 136 (136–139) | Met |
| The switch and the leader are silent | 300 | 1,191 (1,191–1,200) | 196 (196–197) | Met |
| Declaration to last notice, ms: library | Median 10, worst 50 | 19 (10–19) | 13 (12–17) | Median missed |
| The same: programs | The same | 30 (27–37) | 40 (16–48) | Median missed |
| Kill to last notice, ms: library | 50 | 35 (26–36) | 31 (28–35) | Met |
| The same: programs | 50 | 83 (81–94) | 91 (69–101) | Missed |
| Rebuild after a kill, GiB/s | 2 | 0.64 (0.62–0.65) | 1.6 (1.6–1.7) | Missed |
| Tenants' p99 meanwhile, over before | 2 | 1.9 (1.6–1.9) | 1.7 (1.7–**3.2**) | Missed in one run |
| Rebuild in a drain, GiB/s | 2 | 0.53 (0.52–0.56) | 1.4 (1.3–1.4) | Missed |
| Tenants' p99 meanwhile, over before | 2 | 1.7 (1.6–1.8) | **2.7** (1.5–3.4) | Missed |

The floor for a stall is the machine's own, which was at most 6 ms. Silence here is a paused process, not a lost host. memcached's row says little
about the fault: beside this load its longest request with no fault was 310 ms (38–343) on the old commit, and 137 (72–139) on the new.

## What was to be kept

| What | Old | New | Verdict |
| --- | --- | --- | --- |
| Million operations a second in shared memory, placed | 7.5 (7.0–7.7) | 8.2 (7.6–8.2) | Kept |
| The same, scattered | 3.6 (3.6–3.7) | 3.7 (3.5–3.9) | Kept |
| On sockets, placed | 5.4 (5.3–5.5) | **4.9** (4.8–5.0) | 9% lost |
| On sockets, scattered | 3.2 (3.2–3.3) | **3.0** (2.9–3.0) | 7% lost |
| An idle rack's cores | 0.13 (0.13–0.15) | **0.16** (0.15–0.16) | Slightly more |
| A full switch's peak, MiB | 133 (128–137) | **157** (144–158) | 18% more |
| Blades' overhead with 5.5 GiB | 1.5% | 1.6% | About the same |

The switch's extra memory appears during the fill, before any of the 10,000 tasks start: 109 MiB against 75. The rings of the new default
links are the likely cause, which was not checked.
