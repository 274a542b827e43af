# A pager's priority on a full host

**The problem.** With the pool, the pagers' threads [waited for a core](../measurements/where-a-full-hosts-time-goes.md#with-the-pool) 1.7 times as long as they ran, while programs slept for them.
More weight had [gained nothing under fixed caps](a-few-idle-cores.md#what-gained-nothing), but that host had ten times as many misses.

**Nothing was changed.** More weight halves the waits, and the tenants end no sooner.

Figures are from a 32-core AMD virtual machine with Linux 6.18, where programs are traced. Each crowd had 16 tenants on 16 cores, and a pool of half their peaks. Settings took turns, and every answer was right.
The commits "Try ways of scheduling a pager's threads and of filling first touches" and "Try a home only for tasks that miss often, with bolder first touches" have them, with the script.
*Waits* are the pagers' count for first touches and misses, in the median run.

| `others`, alone on the machine | Slowdown | Processor time over native | Waits, s | Tarantool's p99, ms |
| --- | --- | --- | --- | --- |
| **As shipped**: servers have slices of 200 µs | 1.70, 1.64, 1.61 | 1.53, 1.53, 1.53 | 71 | 25, 21, 19 |
| Servers at nice −10 | 1.58, 1.80, 1.65 | 1.49, 1.63, 1.56 | 43 | 34, 67, 55 |
| Reclaimers and the tracer too | 1.69, 1.54, 1.56 | 1.50, 1.40, 1.47 | 36 | 44, 34, 28 |
| Servers at nice −10, with no [home](a-miss-on-one-core.md) | 1.69, 1.48, 1.63 | 1.53, 1.36, 1.50 | 42 | 25, 22, 22 |
| Real-time servers, with no home | 1.78, 1.70, 1.69 | 1.62, 1.51, 1.52 | 35 | 31, 22, 29 |
| Servers and the tracer at nice −19, reclaimers at −5, and no polling | 1.79, 1.47, 1.70 | 1.59, 1.35, 1.50 | 31 | 37, 24, 43 |

| `dense`, beside another crowd, with [fewer first touches](first-touches.md) | Slowdown | The worst tenant | Waits, s |
| --- | --- | --- | --- |
| **As shipped** | 1.99, 1.82, 1.78 | 3.36, 3.01, 3.00 | 179 |
| Servers, reclaimers and the tracer at nice −10 | 2.13, 1.60, 1.95 | 3.82, 2.93, 3.41 | 102 |
| That, and a home only above 2,000 misses a second | 2.03, 1.84, 1.84 | 3.53, 3.12, 3.12 | 111 |
| The same boost, with no home | 2.18, 2.05, 1.96 | 3.70, 3.56, 3.43 | 150 |

**Wrong guess: that a wait for a core is lost time.** On a full host another tenant has the core meanwhile. In every run of both tables the slowdown was 1.05 to 1.14 times the processor time over native.
So only less work helps. A boost would also let a tenant take a neighbour's time by faulting, unless each task had a cgroup.

**A cache's tail may be another matter.** A memcached under a fixed load, beside `others`, had a p99 of 10 to 15 ms in seven runs with the boost, and of 10 to 22 ms in nine without. Three of those nine also had the old rules for first touches.
That is too weak to build on. The thing to try is a boost that a server keeps only while it uses under a fifth of its core.

## A task's start

Tasks in a crowd took 0.24 s to start, against 0.04 s natively. That is not scheduling. On a new rack, three runs of `run -- true` took 343, 19 and 18 ms.
The first task on a machine waits while its processor blade loads the lookout, and parsing the kernel's type information takes 0.13 to 0.3 s of that. The benchmark makes a new rack for each crowd, so all of its tenants wait.

It stays so. `btf-rs` took 0.16 s to parse the same bytes. Loading the lookout with the blade would put its programs on every system call of a host that may never run a task.
