# Emulating the fabric

## The problem

The rack called itself an emulator, and had no control for the one thing that disaggregation is about: how far away memory is.
Slow links and partial partitions needed `tc` and network namespaces, so they needed root, missed the shared rings, and were in
scripts but not in `chaos`.

## Where frames are held

| Option | For | Against |
| --- | --- | --- |
| `tc netem` | Real loss and back-pressure | Needs root. It sees neither rings nor Unix sockets, and cannot tell two parts of one host apart. |
| In the driver, on bytes | Real back-pressure | Three carriers to change, on the hottest code there is. A link's end and a refused dial would still pass a cut. |
| In each port | The tenant's thread already polls | A tenant could skip it, and every task would have to be told. |
| **Around the machine, on frames and events** | One place for every carrier, and closes are held too. It is tested on a virtual clock. | One more copy of each held frame, and no back-pressure |

Only the last was built. Each part holds what it receives, so a pair of parts needs no agreement on who delays what.
Ports hold nothing, so the switch holds both directions of their links. In place of back-pressure, a link that holds more than the
driver's own limit on unread output is closed.

Every page passes the switch, so the fabric lives there alone. A request's whole latency is spent once, as it comes in. Half in each
direction would look more real, and would double the error of waiting for nothing that a tenant can see.

Bandwidth is one atomic word for each blade and direction: the time at which that wire is next free. Only the first frame of each
link is booked. Booking every frame as it comes is simpler, but one lane could then stay silent behind seconds of the others' backlog,
and the switch replaces a link that owes an answer for 3 s.

## Where the settings live

The fabric is a row in the rack's log. A file on each host would miss a standby whose host was down when the operator set it.

Faults are not in the log, since a cut may take the majority that would be needed to end it. They are in a file on each host, which counts
only while its writer holds a lock on it. A fenced part replaces its process image, often in the middle of the cut that got it fenced, so
faults that were only sent over a link would be forgotten just then. With the lock there is no timer to renew, and nothing is left after a reboot.

A part can stop itself but cannot resume itself, so each host has an agent process for the length of an `inject`. `chaos` has all its hosts on
one machine, and uses the agent's `Host` type directly.

## Figures

From `testing/bench/bench-fabric.py accuracy`, once, on 14 cores of a virtual machine. The latency is what one request at a time gains at the median.

| Setting | Rings | Sockets |
| --- | --- | --- |
| None (the whole round trip) | 5.4 µs | 20.0 µs |
| 2 µs | +5.5 µs | +5.4 µs |
| 5 µs | +7.7 µs | +7.0 µs |
| 20 µs | +21.9 µs | +22.0 µs |
| 1 ms | +1,076 µs | +1,070 µs |
| 1 Gbit/s | 0.965 Gbit/s of pages | 0.969 |
| 10 Gbit/s | 8.97 | 6.50 |

The cause of the last shortfall was not measured; it may be all that one client gets from sockets.

With no setting, a frame costs an atomic load and a few branches. Three alternating one-second runs of `bench pages` could not resolve that.
With the wrapper on the data lanes they gave 2.06, 2.84 and 2.58 M operations a second, and without it 2.89, 2.98 and 2.30 M. One request at a
time took 4.5, 5.6 and 5.6 µs against 5.6, 4.2 and 5.3. With a latency of 2 µs, one run gave 1.85 M.

DuckDB was to be the plot's third program, but its runs at five latencies took too long, so SQLite stands in its place.

## What `chaos` asks while links are slow or cut

It holds the fault for 2 or 5 s, and then, with the fault still on, a new task must read and write every mirrored region and volume
within 20 s. Where some switch still reaches every part, no blade or processor may be declared dead. Both count for promise 10.

Seeds 1 to 3 with only link faults, seeds 4 and 5 with all faults on three hosts, seed 6 on one host, and seed 7 on a fabric of 200 µs and
1 Gbit/s broke no promise in 17 minutes.

The check can fail. With the standby drained from outside, a one-way cut from the active switch's host to the clients' host was never
got around, and promise 10 was reported broken. That is a stated limit of the promise, so `chaos` now draws no link fault while a switch is drained.
