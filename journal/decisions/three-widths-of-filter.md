# Three widths of filter, and what else made the tracer cheaper

**A build of many small C files stops a third as often, and takes 1.4 times its native time where it took 2.0. A Go build, git and short processes gained nothing that we could measure.**
The target of 1.1 for many system calls is not met, and ptrace cannot meet it.

## The problem

On [a full host](../measurements/where-a-full-hosts-time-goes.md), following calls took 7% of all processor time and the lookout 4.5%. So we counted stops by kind, with a patch that was not kept.

| Job, with nothing remote | Stops | The commonest |
| --- | --- | --- |
| 100 C files, `make -j4`, under 300 MiB | 41,000 | `close` 10,100; `sigaction` 6,800; `brk` 5,900; the loader's mappings 3,900 |
| The Go build | 39,000 | `sigaction` 12,500; `mmap` 6,200; SIGURG 6,000; `close` 5,700 |
| git | 18,000 | Mappings of files 6,400; `close` 4,300; `brk` 3,400 |
| 2,000 short processes | 28,000 | 14 each, of which `mmap` has three |
| Varnish · DataFusion · Tarantool | 5,600 · 2,700 · 380 | Discards · `close` · none |

The C build should have had the [light filter](a-tracer-that-stops-less.md). But its compilers had filled the small processes' share, so `make` itself was paged, and every later process inherited the whole filter.
The servers' tracers took 0.6 to 1.6 s in 20 to 26 s however few their stops, partly to sample sleeping threads. In the Go build a quarter of the tracer's time went to reading `status`.

## What each change gained

| Change | By itself |
| --- | --- |
| A *lone* filter, between the light and the whole one. A paged process with one thread does not stop at `close`, `sigaction` and the like. Any call that is not on a short list makes the filter whole first. | The C build: 41,000 stops to 23,000. git: 18,000 to 16,000. |
| A build's driver stays small. A parent may use the share's last quarter, a compiler gets its evictor before that, and what a process has unmapped is refunded when a request does not fit. `make` maps a stack for each child. | The C build: 23,000 to 14,000 |
| A task that has begun eight programs may leave half of its cap to small processes while it evicts nothing. They are made pageable 0.2 s after that ends. | Not timed apart. A build whose compilers are all small took 25 to 30 s of processor time, against 32 to 34 paged and 23 to 28 natively. |
| A signal that finds its thread outside any call that the tracer resumes goes to the kernel unchecked. | A SIGURG's handler: 88 µs to 28, on a busy machine |
| The lookout loads fields through typed pointers, and looks in its table only for calls that it notes. | A traced `read`: 1.6 to 2.0 µs, and then 0.85. `getppid`: 0.9 to 1.1, and then 0.48. The machine was busy and had other builds' lookouts too, so the gain is unsure. |
| The sampler and `close` ask the lookout about a thread before they read `/proc`. | Beside 100 sleeping threads, on that machine: sampling took 33 ms a second, and then 5.8. A socket's `close` took 2.4 ms, and then 0.4 to 0.6. |

An unchecked signal may be an ignored one, whose action another thread is about to restore. So that `sigaction` now also waits for the thread that was given the signal. Without this, two older scripts failed in six runs of six.

All but the `close` were timed against a704ea36d on 32 cores (AMD EPYC, Linux 6.18), in three alternating runs. Four jobs ran at once, on eight cores each. The machine's host was busy in five runs of the six, so differences under a tenth mean nothing.

| Over native, in the order of the runs | Before | After |
| --- | --- | --- |
| Two of `units` at scale 0.5 under 100 MiB: time | 1.99, 1.87, 2.02 | **1.44, 1.47, 1.37** |
| Their processor time · thousands of context switches, natively 12 | 1.52, 1.41, 1.57 · 400 | **1.21, 1.26, 1.21** · 124 |
| The same under 1,000 MiB, where nothing was paged before | 1.30, 1.20, 1.22 | 1.34, 1.42, 1.28 |
| Two Go builds under 400 MiB | 1.24, 1.24, 1.34 | 1.28, 1.65, 1.23 |
| git · short processes · a thread for each connection, medians | 2.9 · 1.9 · 3.7 | 2.6 · 2.2 · 3.1 |
| Eight tenants of `others` with the pool | 1.89, 1.65, 1.80 | 1.91, 1.67, 1.55 |
| The same with `units` for the Go build | 2.10, 1.94, 1.95 | 1.86, 1.84, 2.02 |

## What went wrong

- **Wrong guess:** that a process which has been paged still has its vDSO. Valgrind unmaps it. A paged process now widens through the stub's area, and any other that cannot widen is left unpaged. A tester found this by reading.
- A process that job control had stopped was never made pageable. With half of a loan at stake, another tenant's floor could have waited for good. The same tester found it.
- Starting evictors sooner in every task gave one to a sandbox's first process, where it took the namespace's second id. Only tasks of many programs do so now.

## What was not built

| Option | Why not |
| --- | --- |
| A bid to the pool for the time that a [held compiler](processes-take-turns.md) waits | Built in "Bid for the wait of a held process", and removed. In `steady`, the clang build took 1.59, 1.59 and 1.44 with it, against 1.49, 1.53 and 1.35. |
| Fewer stops for the children of a process with threads, such as Go's compilers | A filter is inherited and has no state. `PTRACE_O_SUSPEND_SECCOMP` lifts all of it or none. |
| No stop at `sigaction`, with the lookout noting which signals were ignored when sent | It cannot tell two instances of a signal apart once one has been taken from its queue. |
| No stop after a file's mapping | That stop keeps an eviction that was ordered for an earlier mapping from taking one of its pages. |
| Seccomp notification, which wakes both sides on one core | It takes the one listener that a process may have, and outranks the stops that attaching needs. |
| Leaving out the supervisor's five calls between two stops | By the profile, 5% of the tracer's time |

Builds under a small fixed cap are as slow as before. Alone on four busy cores, with an unoptimised build, the Go build took 11 times its native time at 25%, for 0.9 million misses, and clang 4.3.
The C build took 8.6 at 50%, which is 13 MiB. Over a third of that is overhead, and its compilers run one at a time.
