# The pool with turns

**Crowds whose tenants keep their memory gain a third, `others` gains little, and its DataFusion loses.** The held-out crowd was not timed.

990d3553 took turns with 475f7b94, both with the pool, on a quiet 32-core machine where programs were traced. Runs are in order.

```sh
testing/bench/bench-tenants.py crowd --jobs MIX --cores 16 --pool --fatewire BINARY
```

| Mix | Before | After | The worst tenant, before | After |
| --- | --- | --- | --- | --- |
| `steady` | failed, 1.80, 1.85 | 1.25, 1.26, 1.21 | 2.44, 2.36 | 2.01, 1.98, 1.79 |
| `dense` | 1.97, 1.69, 1.79 | 1.21, 1.28, 1.20 | 3.05, 2.76, 2.72 | 1.47, 1.63, 1.63 |
| `others` | 1.88, 1.65, 1.64 | 1.43, 1.59, 1.68 | 2.67, 1.82, 2.17 | **2.63, 3.01, 3.01** |

The rules for turns were tuned on these three mixes. Servers take about their native time, partly because batch jobs wait, so the processor time, at 1.36 to 1.54 times native, fell less than the mean.

## One answer differed

In the first run of 475f7b94, one tenant of `steady` exited with 0, but its output was not the native one. Neither its kind nor its output was kept.

The likely cause is a JVM's warning on stdout, that its file in `hsperfdata` "is locked by another process". Of 2,364 short JVMs that started together under that build, 31 printed it before the right sums, and of as many native ones none did.
That warning [is the JVM's own race](../checks/a-jvms-warning-is-its-own-race.md), which tracing widens. It is not proven to be the first run's cause, so a wrong page is not ruled out. The benchmark now shows the lines that differ.
