# What the fixes of the known bugs cost

Commit 4116605c was timed against the released 0ef09670, in three pairs of turns, on an idle virtual machine with 32 cores (AMD EPYC, Linux 6.18, so programs were traced).
Cells are medians and ranges. The clang build's caps differed (60–63 MiB against 58), so its row does not compare like with like.

| What | 0ef09670 | 4116605c |
| --- | --- | --- |
| `figures.py host/others`: slowdown | 2.45 (2.23–2.48) | 2.51 (2.32–2.64) |
| `bench-tenants.py slowdown --jobs clang --percents 25 --scale 0.25` | 2.50 (2.44–2.83) | 2.97 (2.95–3.11) |
| `figures.py pages/shared`, placed: M a second | 8.44 (7.16–8.66) | 8.67 (8.33–9.08) |
| `figures.py notices/3000`, programs: ms from the kill | 79 (79–115) | 100 (93–105) |

Nothing through the gate or between hosts was timed.
