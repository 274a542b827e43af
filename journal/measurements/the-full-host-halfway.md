# The full host, halfway

Commit 053a41d took turns with the released 1f194d9, three times each, on a separate 32-core machine (AMD EPYC, Linux 6.18) that ran nothing else.
A full host's slowdown fell by a third for the four `others`, and by 45% for the four held-out jobs, `fresh`. **Every target below is still missed**, and one run of 053a41d did not finish.
No finished run gave a wrong answer.

| What | 1f194d9 | 053a41d | Target |
| --- | --- | --- | --- |
| A full host of `others` at 50% local | 4.63 (4.44–4.69) | 2.83, 3.04 and one unfinished | 2.5 |
| Its processor time for a fault, µs | 235 (232–275) | 124 and 128 | 30 |
| A full host of `fresh` at 50% | 8.34 (7.82–8.62) | 4.62 (4.54–4.76) | |
| `others` alone at 25% | 4.82, in the one whole run | 3.48 and 3.58 | 2.2 |
| At 75% | 1.80 | 1.58 and 1.74 | 1.2 |
| Their processor time over native at 25% | 14 | 6.4 and 6.7 | 4 |
| At 75% | 3.3 | 2.3 and 2.5 | 1.5 |

The target of 2.5 was set when 1f194d9 gave 7.3. Here it gave 4.63, and the difference is unexplained. So the gain is 1.6 times, where the target asks for 2.9.

## Method

Both were built with `cargo build --release --locked -p fatewire`. Both ran under 053a41d's script, since 1f194d9's lacks `fresh`. There was no warm-up beyond the script's native runs.

```sh
taskset -c 0-15 testing/bench/bench-tenants.py crowd --jobs others --tenants 16 --percents 50 --repeats 1 --fatewire BINARY
taskset -c 0-15 testing/bench/bench-tenants.py crowd --jobs fresh --tenants 16 --percents 50 --scale 0.1 --limit 60 --repeats 1 --fatewire BINARY
testing/bench/bench-tenants.py slowdown --jobs others --percents 25 75 --scale 0.25 --repeats 1 --fatewire BINARY
```

`timeout` gave the first command 120 s, and the other two what was left of about five minutes. `fresh` ran at a scale of 0.1, and not the default 0.25, to fit. It was timed and never profiled.
The runs did not record whether programs ran untraced. Commit 167238a, which pages a process at its first thread again, came later and is not measured.

## Every run on a full host

The rows of each set are in the order in which they ran. The last column is how long the virtual machine's cores waited for its host's, summed over the cores and all three commands.

| Jobs | Round | Commit | Native, s | Slowdown | Processor time over native | Faults, M | Wait for each, µs | Processor time for each, µs | Cores held back, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `others` | 1 | 1f194d9 | 8.7 | 4.69 | 5.7 | 2.92 | 317 | 275 | 1.3 |
| | | 053a41d | 7.2 | 3.04 | 3.4 | 2.72 | 148 | 124 | 0.8 |
| | 2 | 1f194d9 | 7.7 | 4.44 | 5.2 | 2.82 | 293 | 235 | 0.6 |
| | | 053a41d | 7.8 | 2.83 | 3.1 | 2.40 | 160 | 128 | 0.5 |
| | 3 | 1f194d9 | 7.1 | 4.63 | 5.8 | 2.85 | 276 | 232 | 145 |
| | | 053a41d | | **Unfinished** | | | | | 541 |
| `fresh` | 1 | 1f194d9 | 3.9 | 7.82 | 12.4 | 2.28 | 385 | 313 | 1.3 |
| | | 053a41d | 3.7 | 4.54 | 7.0 | 1.97 | 177 | 175 | 0.8 |
| | 2 | 1f194d9 | 3.5 | 8.34 | 14.1 | 2.52 | 346 | 285 | 0.6 |
| | | 053a41d | 3.5 | 4.76 | 7.7 | 2.23 | 161 | 169 | 0.5 |
| | 3 | 1f194d9 | 3.5 | 8.62 | 14.7 | 2.75 | 330 | 269 | 145 |
| | | 053a41d | 5.5 | 4.62 | 6.3 | 2.34 | 197 | 194 | 541 |

Most of the gain is from cheaper faults. Their number fell by only about a tenth.

**The unfinished run** had printed nothing after 120 s, where the other two ended in 69 and 68 s. It had not ended 8 s after SIGTERM, and was killed.
The machine's host was busy in that round, and the native crowd of `fresh` that followed took half as long again as usual. That may be the whole cause.
But no log was kept, so a hang, or a collapse when cores are held back, is not ruled out. It was not run again. Its rack may have lived on beside the last run of `fresh`.

## Every run of `others` alone

A cell is the slowdown at 25% · 75%, on 32 cores. The time limit cut off two runs of 1f194d9 in DataFusion, and only their last lines were kept. The third round left no time for 053a41d.

| Round | Commit | Varnish | Tarantool | A Go build | DataFusion | Geometric mean |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 1f194d9 | | Not kept · 2.69 | 7.89 · 1.47 | | |
| | 053a41d | 1.45 · 1.21 | 5.19 · 2.43 | 4.92 · 1.52 | 4.45 · 2.04 | 3.58 · 1.74 |
| 2 | 1f194d9 | 1.64 · 1.22 | 7.52 · 2.63 | 7.61 · 1.55 | 5.75 · 2.12 | 4.82 · 1.80 |
| | 053a41d | 1.53 · 1.21 | 4.35 · 1.78 | 5.01 · 1.58 | 4.41 · 1.82 | 3.48 · 1.58 |
| 3, with cores held back | 1f194d9 | | Not kept · 2.50 | 13.93 · 2.80 | | |

At 75%, Varnish and the Go build gained nothing.

## Next

Repeat the full host of `others` many times with the rack's logs kept, to learn whether it can hang.
