# An audit from outside

## The problem

`chaos`, the simulator and the cluster tests share one checker, and were written beside the rack. A misreading of a
promise could sit in both. So a model that wrote none of Fatewire wrote `scripts/audit.py` from the promises and the
manual, without reading the rack's protocol code or `crates/check`.

## Choices

| Question | Chosen | Passed over, and why |
| --- | --- | --- |
| Client | A small NBD client in Python | The client library is the rack's own code. |
| Where to aim | Five pages at the seams of three extents, from three processors | Uniform load rarely races on a page or crosses an extent. |
| Domains | Edges are settled first, and only repeated during the death | With new edges in flight the oracle must allow several answers. This way it allows one. |
| How many edges are busy | A third | A retry tells a new switch of an edge, which would hide one that it had failed to rebuild. |
| A graph's life | Four deaths, with untaint, reset, moves and failovers between them | With a new graph each time, a dropped edge has no chance to come back. |

## What it found

At first no broken promise, on a development build and a machine shared with other work. The two longest runs, seeds 11 and 12
at 150 s each, checked 466,556 page operations for linearizability and held 198 domains to the oracle. The longest
notice took 26.1 ms. Both reported one failure, which was the audit's own: it ran `bench fate` on a rack in use, and
`bench fate` rightly refused.

Two things surprised it as a user. Both are now in the manual:

- `status` keeps showing a dead part's `pid`. The audit took a `pid` to mean a process, and never restarted anything.
- `start` refused a controller replica as "already running" 0.2 s after SIGKILL. The audit now waits for the exit.

## That it can fail

Each run first rejects 14 wrong records. It was also run once against a wrapper around the binary that lied:

| The wrapper | Broke |
| --- | --- |
| Emptied a region under the storm | 3, 5 |
| Made the volume anew, and deleted new regions, after each `up` | 2, 9 |
| Dropped `--group` | 7 |
| Reported success without a majority | 6 |
| Turned `untaint` into `reset` | regions |
| Ignored a tenant's credentials | tenants |
| Exited with 0 for an unknown task | interface |

The checks of promises 1, 4 and 8 have failed only on the wrong records.

## On the final code

Seeds 101 and 102 ran at once on 28fd066, 90 s each, beside the test suite and the simulator. They found no wrong answer, lost
write, late acknowledgement or wrong domain in 227,306 page operations and 114 random deaths. **One notice of 347 took 50.3 ms,**
so seed 102 failed. It was an export's, 265 ms after both switches had restarted; the events put the notice at its processor
within about 4 ms. An earlier worst of 49.9 ms made us suspect a timer.

We found none on that path. A single-threaded watcher then repeated the scene 331 times, with six exports each, on the same binary
at a load average of about 40: the median was 3.1 ms and the worst 12.7 ms. The audit's watcher is one of dozens of Python threads
under one interpreter lock, on a machine that had no core to spare, so we think that the time went there. That is not proven. The
audit and its bound are unchanged, and we did not rerun the seed. 
The watcher is now a real-time process of its own, which reads the clock once the kernel reports a connection's end. A Unix
socket has no receive timestamp for that. The bound, the workload and the seeds are the same, and the self-test shows that it
rejects a notice at 51 ms and one that never comes.

With the watcher out of the way, part of the delay proved to be the rack's. Every part on the notice's path was real-time, but an
export's workers were ordinary threads. Beside 40 spinning processes on four cores, seed 102's `domains` took at worst 19.7 ms
over 45 notices. Now the export's first thread waits at real-time priority and raises its workers when the notice comes. In a
run at the same time, the worst of 44 was 4.3 ms. Workers that were always real-time would starve the lanes that they share
cores with.

## Not covered

Real partitions, several hosts or racks, power cuts that drop the kernel's cache, full tables, the client library,
`volume mount`, and restarts of detached tasks. Its domains have 8 tasks, so it says nothing of notices to thousands.
