# Elections on demand

## The problem

When the active switch's host went silent with the leader, tenants stalled for 2.0 to 2.4 s, and the election was 1.05 to 1.3 s
of that. The whole stall may now take 300 ms. The standby asks for promotion after 100 ms and a lease takes 32 to 48 ms to run
out, which leaves about 120 ms to notice the leader's silence, elect, and commit.

| Option | Why, or why not |
| --- | --- |
| Heartbeats every 20 ms, and timeouts under 100 ms | Not built. It is seven times the idle traffic in each of 24 groups, and every pause of a leader's host becomes 24 elections. |
| The same with one ping for each pair of processes | Not built. It is cheaper, but elects at the same pauses, whether or not anyone waits. |
| Only keep the leader away from the switch | Built too. It does nothing in the two seconds after a takeover, or when the others are drained. |
| **Probe the leader when a command arrives at a follower** | Chosen. It costs nothing while the rack is idle, and the timeouts stay long. |

A probe is one ping, which the thread that owns the links answers. That thread never waits for a disk, and with every flush
taking 1.2 s there was no election. The leader has 40 ms for a promotion, and 240 ms for any other command. A follower that is
asked for a pre-vote probes too, so a command need only reach one of them. Unless a majority's probes fail, the pre-vote does.

`testing/hosts/check-controller.py --only silent-with-leader` gave stalls of 245, 249, 250, 253 and 265 ms on eight cores of its own,
at 500 operations a second. On 16 cores with a load average near 190 it gave 319 to 459 ms. In one run with a probe of 56 ms,
the election ended 9 ms after the probes, and the promotion 9 ms after that.

## Who should lead

Being drained, cut off, slow, or beside the switch are all reasons to hand over. Separate rules for each would fight: one moves
the leader off the switch's host, and another back because it is the only one that hears everybody. So there is one order, and
the leader gives way only to a replica that is strictly better in it, four times running. Each process measures the others twice
a second, once for all its racks.

That is not free. On a busy machine, three idle replicas took 0.031 and 0.033 cores where they had taken 0.020 and 0.023, and the
whole rack 0.159 and 0.149 against 0.135 and 0.151. The two builds differed in other changes too.

With 60 ms of delay on the leader's host, another replica led after 3.4 s. Cut off from one replica or from a processor's host,
it took 2.5 to 2.7 s, and after a takeover by the switch beside it 1.4 to 1.5 s. None of these was followed by another election.

Moving the leader cannot help two parts that are cut off from different replicas, and it takes seconds. So a follower relays a
command that comes back 100 ms after its sender was told who leads. Relaying every command would add a hop to each declaration.

## Status

It took 3 to 6 s in a partition, because four waits came one after another: for a leader, for the switch, for every replica's
report and for the processors. Now the reports come first, and the rest goes only to a replica that has just answered. That
replica confirms its rows through the leader, so a host that is cut off from the leader alone still gets a current status.
In four kinds of partition it took 0.4 to 0.88 s, on a machine with a load average of 90.
