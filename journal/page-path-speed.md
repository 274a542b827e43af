# Following the page path's bottleneck

Figures are from `fatewire bench pages` on 32 processor and 16 memory blades, with every read checked. Two 32-core
virtual machines were used, and their figures do not compare:

- **A**, AMD EPYC family 25, running nothing else, though its host took some time away. Runs lasted 1.5 or 2 s, on 4 or
  8 GiB. Single runs, so a difference under about 15% means little.
- **B**, AMD EPYC family 26, shared with compilers at a load of 35 to 75.

The first whole rack (5bb83e4) did 4.9 M operations a second on B, where the bare relay does 7.9 M when B is quiet.

## Sixteen bytes

On A we began at 2.1–2.5 M/s against the relay's 3.1–3.6 M. We tried what we suspected, and none of it mattered:

| Change, on A | ops/s |
| --- | --- |
| None | 2.07–2.11 M |
| No polling before sleep | 2.16–2.38 M |
| Reno in place of BBR | 2.13–2.16 M |
| Scheduler slices of 0.1 ms · 10 ms | 2.50–2.52 M · 2.39–2.49 M, with the relay 12–17% faster too |
| Each client pinned to its pipeline's core | 2.24 M |
| 64 in flight in place of 128, pinned | 2.56–2.73 M |

A profile put 38% of all time in the kernel's copy *to* our read buffer, and 3% in its copy *from* our write buffers,
which moves the same bytes. Shrinking the read buffer from 512 to 64 KiB gave 3.95 M/s.

**Wrong guess:** that this was the cache. The other reading was that `malloc` maps a large buffer by itself, 16 bytes
into a page, while the kernel's socket data starts on a page; `rep movsb` is known to slow down on some AMD processors
when its target is just ahead of its source within a page. Size and place could be separated:

| Read buffer, on A | Zipf 70/30 | Uniform 50/50 |
| --- | --- | --- |
| 64 KiB, 16 bytes into a page | 2.51 M | 2.28 M |
| 64 KiB, on a page | 3.70 M | 3.01 M |
| 128 KiB, on a page | 3.95 M | 3.27 M |
| 512 KiB, on a page | 3.38 M | 2.68 M |

So it was mostly the place. Reads now go to the start of a page, 128 KiB at a time.

The relay has the same flaw. With its buffers small enough to come from the heap, it went from 3.26 to 5.16 M/s on A.
So in those runs we were at about 120% of the relay as it was written, and 75% of the relay as it should be. The relay checks 8 bytes
of each page and we check 4,096.

## Scattered traffic: direct links or crossing

| Ports, on A, before the fix above | Zipf, shared | Uniform, shared |
| --- | --- | --- |
| A link to each of 32 pipelines | 0.83–1.03 M | |
| One link, crossing inside the switch | 1.04–1.30 M | 1.00–1.58 M |

Crossing wins because 128 requests in flight make one batch on one link, and four on each of 32. A lone request is the
other way round: crossing wakes another core. So a port has both.

The first rule (3df199b) gave a link to any pipeline once 256 requests had crossed to it, up to four. Under skew the first
to get there are the hottest, so the busiest pipelines would serve a thin stream from every port. We replaced it
(2e4bd8a) on that reasoning, without a quiet measurement: a pipeline now needs a sixth of a port's recent requests.

What limits scattered load now is one pipeline. With Zipf 0.99 over 8 GiB the top page draws 6% of all requests, and its
pipeline about 9%. The median stays near 1 ms while p99 is over 20 ms, since most of what is in flight queues there.
With 48 in flight for each client, throughput is nearly the same (1.44 against 1.58 M/s) and p99 is 6 ms.

| Tried for the hot pipeline, on A | Result |
| --- | --- |
| Blade threads free to leave its core | No gain (0.94 against 1.02 M/s), and a lone request took 115 µs, not 61 |
| No thread pinned at all | Worse: 0.68 M/s, and 108 µs |
| Reads of one page share a fetch | Kept. Its gain was not measured apart from the noise |

**The simulator refuted the first version of shared fetches.** It let a read join any fetch in flight for its page, since
a write sequenced after that fetch cannot have been confirmed yet. That is linearizable, and still wrong. In seed 193 a
task's write was stuck behind a cut-off replica, the task was declared dead, a later read shared the old fetch, and
the dead task's write appeared afterwards. A write now ends the sharing, which leaves runs of about three reads.

We did not build the absorbing of hot writes in the switch: a replica must hold a prefix of the sequence, with each
write's retry record. Nor does the controller move a hot group by itself; that would not help one hot page.

## io_uring against epoll

We put io_uring into a copy of the bare relay first, where it has the most to gain: one `io_uring_enter` a turn for all
sends and receives, with deferred task work. Three runs each, on B, with each lane on one core:

| Bare relay | epoll | io_uring |
| --- | --- | --- |
| One request, p50 | 46–52 µs | 48–54 µs |
| One lane, 128 in flight | 197–281 k/s | 218–230 k/s |
| Four lanes in a mesh, 16 in flight | 122–148 k/s | 107–135 k/s |

It gained nothing, so it never came into the product. The profile agrees: entering the kernel and waiting are under 1%
of the time, and the rest is copies, TCP and context switches, which io_uring keeps. It also wants a posted buffer for
each link or a pool of them, and containers often forbid it.

Unix sockets took a lone request in that relay from 45 to 36 µs, in one run. Links in shared memory were not built.

## A lone request

| Polling before sleep, on A | p50 |
| --- | --- |
| None, client unpinned | 147 µs |
| None, client pinned to the lane's core | 51 µs |
| Client, pipeline and both blades poll | 48–55 µs |
| Client and pipeline poll | 41–48 µs |

A tenant's thread is wherever the scheduler put it, so polling stays. One poller keeps the lane's core awake, and the
blades' threads only took turns with it. A poller yields between looks; if a yield takes over 200 µs, some other thread
wants the core and a sleeper would be served sooner, so polling stops for a hundred times as long.

## Lanes on a busy machine: an open trade

A pinned lane cannot leave a core that another process has filled. On A, with a spinning process on every core, two runs
each:

| Lanes run with | A lone request's p99 | Peak ops/s, with no spinners | Scattered p99, 32 in flight, with no spinners |
| --- | --- | --- | --- |
| An ordinary share (kept) | 3.2–4.6 ms | 4.2–4.5 M | 3.2–8.6 ms |
| Slices of 0.3 ms | 2.7–4.0 ms | 4.3 M | 1.8–4.1 ms |
| Nice −10 | 0.14–0.16 ms | 4.2–4.6 M | 1.9–2.5 ms |

Nice −10 wins every column, and we did not take it. The pager puts a tenant on its lane's core, and a polling pipeline
with ten times the weight is slow to yield to it: with everything on one core of B, a lone request's median went from
44–50 µs to 58–111 µs. That was at a load of 90, so it may be noise, but the tenant's slowdown is the figure that matters
most. The next thing to try is raising a lane's weight only while it has stopped polling.

## One busy tenant

Ports' credits bound a queue but do not share it. With eight ports of 256 requests on one pipeline, another tenant's lone
read waited behind all of them on the link to the blade. On B, with one pipeline, two runs each:

| | The quiet tenant's p50 | Its p99 | The busy tenant's ops/s |
| --- | --- | --- | --- |
| First come, first served | 23 ms | 29–32 ms | 75–85 k |
| 64 reads and 32 writes at the blades for each group | 1.4–1.5 ms | 3.3–3.6 ms | 72–100 k |

Tenants never share a group, and a group already had a backlog, so this needed no scheduler. The limit applies only
while two regions use the pipeline: a lone region would pay a copy for each write that waits, and over a long link the
limit would cap its throughput. Shares are by extent, so a tenant with many extents on one pipeline gets more.
