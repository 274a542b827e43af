# What ending the losses cost

Commit 2cc8ba74 was timed against the released 5d746d2a. **A full host may be about 6% slower, but the ranges overlap,** and three pairs cannot tell.
That commit has the pager's new layers, the marks on evicted pages and the tracer's lookout.

Both were release builds, and took turns on a quiet virtual machine with 32 cores (AMD EPYC, Linux 6.18). That kernel has no gate, so programs were traced. Runs are in order.

```sh
testing/bench/figures.py host/others local/start --repeats 1
```

| What | 5d746d2a | 2cc8ba74 |
| --- | --- | --- |
| A full host of `others`, half local: slowdown | 2.46, 2.51, 2.33 | 2.67, 2.40, 2.62 |
| Its native crowd, s | 7.3, 6.1, 6.2 | 6.2, 7.1, 6.7 |
| Thousands of faults | 1,794, 1,695, 1,717 | 1,749, 1,794, 1,863 |
| Processor µs for each | 148, 144, 124 | 147, 146, 150 |
| `run -- true`, ms | 14.4, 15.5, 12.9 | 13.3, 14.4, 14.0 |
| An idle rack's cores | 0.21, 0.28, 0.23 | 0.20, 0.22, 0.22 |

The slowdown follows the native crowd's time, which varies by a fifth. [The marks](../decisions/remote-pages-show-as-swapped.md) have their own figures.

A later series timed 5f7f9f49 in the same way. The full host was slower in two pairs of three, and all ranges overlap.

| What | 5d746d2a | 5f7f9f49 |
| --- | --- | --- |
| A full host of `others`, half local: slowdown | 2.56, 2.53, 2.34 | 2.52, 3.00, 2.85 |
| Page operations in shared memory, millions a second | 8.89, 9.30, 9.44 | 10.01, 8.84, 8.95 |
| A container's start, ms | 74.6, 88.1, 83.3 | 88.1, 82.0, 88.2 |
| Kill to the last notice of 3,000 programs, ms | 73, 79, 65 | 58, 67, 76 |

The cost in availability is the [roll call and the seal](../../docs/restoring.md#a-sealed-rack), which wait for an operator after a cold start that lacks a part or whose log went back.
A container's exit with 0, and a tenant's `status`, now need a majority.

Not timed: anything through the gate or between hosts, mounts and backups.
