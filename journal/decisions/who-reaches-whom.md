# Who reaches whom

**The problem.** A switch judged a path by connections that it had dialled itself, and tasks dial the other way. So a firewall that dropped new incoming connections went unseen on the active
switch's host, and made the switches take turns on the standby's. And a blade rejoined after any one good moment, so a flapping host stalled its mirrors for a second at each flap.

## What is measured now

| Question | Evidence | Decides |
| --- | --- | --- |
| Does a link carry anything? | The kernel's acknowledgements, and [probes](a-stuck-link-is-replaced.md) | A redial |
| Can a processor dial this switch? | It is asked to, and the switch sees the connection arrive | Whether a standby hears it; whether the active switch's trial passes |
| Has a dead blade's link been steady? | The gaps between its questions, each on a new connection and with a page | Its return |

| Choice | Why |
| --- | --- |
| The switch asks for the call, and names its own address | A processor that is cut off from the controller does not know of a new standby. It would never call unasked, and so would block the takeover that saves it. |
| A standby needs a call that came, and not only none that failed | A switch that has just restarted has no failures yet, and would take over again. |
| The standby's call is small | With a page in it, one host's small MTU would keep the standby from the takeover that saves the other hosts. |
| Each switch counts deaths by the incarnations that ask it | It needs no stored field, and a takeover forgets nothing, since both are asked. |
| A volume with no live copy gets its blade back at once | The hold would only lengthen its outage, past the deadline of its requests. |
| Two deaths are free | One pause or one cut, and one more, are ordinary. They should not lengthen the time without a second copy. |

## The simulator

`--bad-links` gives one host a link that flaps, loses packets, passes one way, or drops large packets, new connections or some connections. It models the driver's replacement of stuck links, with
the late frames of a replaced control link. At first 13 of 1,900 seeds killed a sound host's blade behind the active switch's small MTU. The switch had taken a trial of its own host's processor
as proof that its pages leave the host, because every simulated link claims to cross hosts. It now compares addresses, and 10,000 seeds have passed since.

## One table

The evidence was measured, but three files each decided from their own part of it. The standby could not tell whether pages would reach it, so a stalled switch asked for a takeover blindly, and four special cases
limited the harm: `Stalled`, `expendable`, `given_up` and `maybe_sound`. Now both switches run the same trials, and one ranking of the two columns decides (`detector/table.rs`, `loss.rs` and `judge.rs`).

| Special case | What does its work |
| --- | --- |
| A blind takeover for a stall, if the deaths would do harm | The standby tries the very lanes that stall. So a takeover now saves a harmless blade too, and none happens when both switches would stall. |
| Parts that the standby need not hear | Its loss is compared as in any other case. |
| Parts that the successor has given up | The old switch fails its trials as the standby, so its column stays worse. |
| A stuck blade that may be sound | A switch whose trials fail with every other host is *isolated*, which ranks first. |

Two things are not measurements. A successor remembers for 10 s that its predecessor stalled, because links that break only under traffic pass every trial. And the standby still judges a slow, starved or drained switch by itself, since that one may hear no opinion.

| Choice | Why |
| --- | --- |
| Trials of every part only before a takeover | Running them always, as planned, would cost each switch 56 TLS handshakes a second, and still find a fault only after a second. One processor in each 0.1 s finds a fault of the switch's host sooner. |
| A trial's time follows its own ping | A fixed 0.1 s would fail on any queue or crowded host. The old fixed times came to 5 s. |
| The active switch must fail a trial that began after the standby's passed | When a shared fault ends, the standby may notice first. |
| Isolation outranks tasks | By tasks alone, a busy host with a small MTU would keep its switch and have the sound hosts' blades declared dead. |
| Deaths outrank held-up requests | Otherwise a switch whose links merely keep breaking would hand over to a standby that kills tasks. |

Dropped dials and a small MTU at the active switch now cause the takeover within 0.5 s in the simulator, where they took about 5 s. One scenario demanded a takeover before blades that stall under both switches are declared dead. It now demands none.

## A dead blade's return

A standby let a dead blade restart once it *heard* every part that the active switch hears. With a small MTU between each switch and a different host, it heard them all, and no takeover followed.
The blades then died every 5 to 40 s, in the simulator eight times each in three minutes, and each death stalled writes for 5 s. Now the blade's question also starts the standby's trials of the live blades, which must pass.
Those trials are kept apart from the ones for an opinion, where a pass that is a second old would mislead the judge.

We meant to delete the five seconds that a blade waits if no active switch reached its last incarnation. The table does not do that work, since it has no row for a dead blade, and the blade's question
travels on a connection that it dials itself. The hold for flapping hosts begins only at the third death, and never applies on the switch's own host. So the wait stays.

## Overload

- A processor counted as cut off when its leases were 0.2 s behind. In a queue they keep arriving, and in a one-way cut they stop. So under load the lag of the last two that arrived is now taken off, and is a sign of congestion.
- `slowness.rs` excused at most 10 ms, and only from 10,000 requests a second. Now the other blades of a host measure its queue, at any depth. The cost: while 1 MiB a second flows, a host that delays all of its blades is not left.
- Control links have a DSCP and a socket priority. That helps only in a queue that heeds them, and we have not measured it in one. **In a plain FIFO, heartbeats still wait behind pages.** BBR was already this kernel's default, and did not keep such a queue short.

The rival transport is in [pages stay on TCP](pages-stay-on-tcp.md), and the return of a blade's pages in [a fenced blade keeps its pages](a-fenced-blade-keeps-its-pages.md).

## Checks

`--bad-links` passed seeds 0 to 23,999, on three builds of this design. **Seed 25159 failed.** The standby's host had a small MTU, 24 ms without a fault, and then dropped its own dials.
The standby's trials passed in that gap, so it took over. It then took its stall for its predecessor's, did not hand back, and had a sound blade declared dead. No data was lost. That memory now applies only while the switch's own trials pass: a fault that fails them would fail the standby's too, if they shared it.

With that fix, 99,996 of seeds 0 to 99,999 pass. The other four fail without it too, and lose no region. They are open:

| Seeds | What happens | A fix to try |
| --- | --- | --- |
| 87800, 93994, 97177 | The active switch's host loses 27 to 28% of its packets. A blade is silent for a second, and the standby's opinion has been missing for 0.2 s, so the standby seems to count as absent. The takeover follows 0.1 to 1.4 s after the declaration. | Await the standby for longer while the switch's own grants are late. That lengthens some stalls after a real death. |
| 84826 | The standby takes over as its host begins to drop its own dials. Its trials then fail at the dial, which does not count as *isolated*, and the other switch cannot be dialled by that host's processor. Tasks then decide, and two blades die. | Count `Lack::Link` too in `Misses::complete`. That passed this seed, its scenario, the 69 others of takeovers and 1,500 seeds. It is left out because it has not run on real processes, where a crashed processor's refusal fails a trial in the same way. |

`check-bad-links.py --soak` ran three rounds of 50 s at about 37,000 requests a second, and not the hour that we wanted. No blade died, no promise was broken, and the longest stall was 1.5 s. There were two takeovers from a silent switch.
