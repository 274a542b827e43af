# A stuck link is replaced

**The problem.** TCP timed every recovery. A page link sent again after 0.2, 0.6 and 1.4 s and then once a second, and a dial after a second. So a regular flap could meet each try, while
heartbeats, which retry after 30 ms, passed in every gap and said that all was well. A connection that the network had lost for good waited a minute.
Earlier fixes each covered one kind of link: rival sockets for control dials, a probe for a pipeline's links to blades, and a stale limit for heartbeats.

## Options

Only the last two were built. The others lost on argument.

| Option | Against it |
| --- | --- |
| Shorter kernel timers | The ceiling cannot go below 1 s. A floor of 30 ms on page links [fed an overload](../bugs/fate/takeovers-fed-an-overload.md). |
| Make the kernel send again at once | We found no call that does so without a privilege. |
| Sealed UDP probes | They need a firewall rule that no installation has, and pass where a new TCP connection would not. A redial on their word could end a link that cannot be replaced. |
| Each machine times its own answers | Six kinds of link would each need it, and none can tell a slow disk or a hold from a lost packet. The kernel can. |
| Resume the byte stream on a new socket | No machine would notice. But every sent page would be kept until its acknowledgement, and each kind of link already survives a redial. |
| Pages and heartbeats on one datagram path | It [lost](pages-stay-on-tcp.md): no shorter stalls after cuts, at six times the cost. |
| **The driver asks the kernel whether a link is stuck, and probes with new TCP connections** | One piece of logic for ports, trunks, blades' links, heartbeats, uplinks and replicas. The rival sockets are gone. |

## What it had to get right

- **Only the dialler can dial, and the stuck data is often the listener's.** A request is acknowledged, and its answer meets the cut. So a link that may be owed an answer sends a
  *nudge*, a frame that nobody reads, and any cut then shows as the dialler's own unacknowledged data. A lone request that has had its answer needs none. The first nudge was an
  empty frame, until a test showed that those are legal.
- **The driver cannot know all that is owed.** A greeting or a reason for a wait looks like an answer, and the link then rested while its connection was lost. So a port or a relay says when a request has waited for a second.
- **A probe is as large as a packet can be,** in both directions. Otherwise a small MTU would have its links replaced for ever, and hide the stall that leads to a takeover.
- **A probe has no key.** A forged echo can only cause a dial, and whoever can forge one can also reset the link.
- **A full network must not be fed.** A probe queues behind the link's data, so a deep queue acknowledges the data first. A probe that was itself delayed or lost a packet counts only after 2 s.
  A thread that keeps replacing lone links waits twice as long each time.
- **A replaced control link is reset 2 s later.** The switch takes the end of a processor's link for a sign of its death. Page links are reset at once, which also discards their old writes.
- **What the host's own firewall drops** never counts as sent, so unsent bytes with an open window count as stuck too.

## Results

Hosts were network namespaces on four shared cores, in a build with assertions. These are single runs of the scripts in `testing/regressions/links`.

| Fault | Before | After |
| --- | --- | --- |
| One cut of 0.22 s at the switch's host · eight | 1.15 s · 4.2 to 5.6 s | 0.24 s · 0.27 s |
| A task's host is down for half of each second | 22 to 24 s | 0.6 to 0.7 s |
| Cuts of 0.28 s twice a second | A blade and its region are lost | 0.3 s, and no blade dies |
| A cut of 0.72 s | The host's blades and tasks die | Nothing dies in 29 runs of 30 on crowded cores. A storage blade died in the other. |
| An export's connection, or a trunk, goes silent | 60 s, and `EIO` | 0.3 s |

A paged program has several links, and meets each silent one in turn: three cost it 0.8 to 1.4 s. With five to eight racks on the four cores, its longest stall was 2 to 7 s, of which we do not know the load's share.
On cores that were stalled for a fifth to two thirds of the time, the scripts for a blink and a flap failed in 6 runs, and once a processor blade died. That was before ports said what they were owed, and neither has failed in 54 runs since.
What the vigil costs in throughput is [below the noise](pages-stay-on-tcp.md#results). It adds a test to each frame that a dialler sends, a reading of the clock to each turn, and a look every 25 ms.

Under 45,000 checked requests a second, with lost and altered packets, a minute of random flaps of up to 0.6 s killed no blade, broke no promise, and stalled no client for more than 0.74 s
(`check-bad-links.py --flap`). It showed that one altered packet on the link for leases passed for the active switch's crash. Now only the liveness link says that.

Three older scripts hold one connection up to delay a write or a heartbeat. They now drop the probes too, or they would test nothing.
