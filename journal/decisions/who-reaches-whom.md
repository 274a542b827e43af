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

## What remains

The evidence is measured, but the decisions are still spread over `second_opinion.rs`, `stalls.rs` and `standby.rs`. In order:

1. **One table.** For each switch and each part, a row says for how long heartbeats, new connections and pages have each worked or failed. Both switches keep their trials running, and the
   standby sends its column with its opinion. One function of the two columns and `Loss` then says who should serve and who is dead. That replaces `Stalled`, `expendable`, `given_up` and `maybe_sound`.
   `--bad-links` is its test. A dropped dial could then be acted on in half a second, and not five.
   Two verdicts still mistake [a full link](../measurements/where-a-racks-time-goes.md) for a fault, as far as we can tell by reading: a processor whose heartbeats wait behind its own tasks' writes counts as cut off,
   and `slowness.rs` excuses a queue by a count of requests. Both should use the measured delay to that host.
2. **Pages on datagrams,** with a QUIC library behind `Transport`, compared under the same scripts and load. It must beat a stall of the cut plus 0.05 s, without losing throughput.
3. **Seeding a copy.** A fenced memory blade restarts by `exec`, so it could keep its memory file, and offer a hash of each run of pages to the rebuild. The source compares them, and sends what differs.
   Writes during the rebuild already go to the new copy first, so a kept run must be refused once any write has touched it. Model that in the simulator first.
