# What a survivor waits for

Figures are the longest request in milliseconds, from `testing/bench/bench-faults.py stalls --size 2GiB` at 2 M operations a second,
on 32-core virtual machines that ran nothing else. Their hosts differed from run to run.

## With no fault at all

The longest request took about 30 ms, and we had blamed fresh huge pages. The script now keeps a real-time thread on each
core, which sleeps for 2 ms at a time and notes how late it wakes. Nothing of ours can delay such a thread.

| Machine | Longest request | The latest that thread woke |
| --- | --- | --- |
| 12 cores at 0.75 M a second, in a session with priority | 3.2, 3.2, 4.3 | 0.2, 0.1, 0.2 |
| 32 cores, a quiet host | 21, 18, 37 | 4, 5, 34 |
| 32 cores, a host that kept them waiting for 77 s in 43 | 63, 81, 85 | 19, 37, 45 |

So the worst of it is the host taking a core away, and a lane is pinned to its core. That is not all of it: on 32 cores about
15 ms remain that the witness does not see, and on 12 they do not. A scheduler trace showed threads holding one core for 20 to
40 ms without a switch, but the tracing itself disturbed that run.

A trace kept in memory until the run's end did not, and showed one cause. An ordinary thread from outside the rack landed on a busy
core. Each yield of a poller gave it a whole slice, so the lane was off its core for 6 to 8 ms and the client for 15. A real-time
witness sees none of that. It may not be the only cause: in most stalls of 12 to 20 ms in an earlier profile, one client's core,
mostly one of cores 15 to 18, had next to no samples at all. **Wrong guess:** fresh memory in blades. No toucher or page fault stood
out on a stalled core. Nothing was changed for this, and the floor was 15, 16 and 29 ms.

## A switch's crash

The lease accounts for 32 ms and the promotion for 3. On 12 cores the stall was 44, and on 32 it was 110 to 132. Something grew
with the number of pipelines, and held everybody up at once.

| Step | Stall | With 1,000 ports |
| --- | --- | --- |
| The first release | 120, 132 | |
| Unix sockets | 110, 120 | 250, 277 (12 cores) |
| The table of descriptors is grown at the start | | 102 to 124 (12 cores) |
| And up to eight threads answer the door | 61, 61, 69 | 74, 84 |
| A standby starts its lanes early, and heaps grow by 4 MiB | 43, 44, 57 | 65, 71 |

A standby has 39 descriptors and an active switch over 200. Linux doubles the table as needed, and in a process with threads
each doubling waits for an RCU grace period. We had put the cost of many ports down to handshakes alone; most of it was this.

The last step came from a profile of one failover, cut into slices of 2 ms. The supervisor spent 5 ms starting threads before
it read the word that begins the wait for the old lease. Then the lanes were off their cores for most of 10 ms, which we put
down to each growing its heap a page at a time under the address space's lock. We changed both at once.

## A memory blade's crash

On 12 cores it costs 9 to 11 ms. On 32 it cost 16 to 36 on quiet hosts, where the first release took 17 and 21, so no gain is
shown. On noisy hosts it cost 38 to 95. The rebuild that follows was part of that. With [its new
pacing](rebuilding-beside-tenants.md), three runs on a quiet host gave 13, 14 and 18, beside that floor.

## A silent part

A standby looked at the active switch's silence only when a blade's heartbeat woke it, up to 100 ms late. It now wakes when the
silence ends. The active switch asks the controller the moment that it suspects a blade, and not at its next renewal. A scenario
holds both to their timeouts, at five phases of the heartbeat.

A paused blade then cost 952 and 1,002 ms. A paused switch cost 1,070 and 1,133 before the last three steps above, and 1,057
and 1,070 after them, on a noisy host.

A paused blade later cost up to 1,116 ms, probably because the rebuild took the cores that were working off the second's backlog.
With the new pacing it cost 965, 990 and 1,007.

A silence that is no death has [its own file](a-lost-core.md).
