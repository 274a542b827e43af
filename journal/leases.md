# Leases without the leader

An election takes 0.4–0.8 s, and a leader's crash must stall nobody. So the active switch asks every replica directly, and
each grants from its own applied rows. A successor waits one lease from the moment that a majority has applied its
promotion, since any granting majority then meets one that refuses.

The first design has the standby stop granting *before* it asks for promotion. That buys nothing, because the wait for the
controller's leases starts later anyway, and it has a cost: a standby that suspects wrongly and cannot reach the controller
starves a healthy switch. The standby now grants for as long as its rows name that reign.

The active switch asks the controller only when the standby is slow. That keeps 24 idle racks quiet, and it gives the leader
a free test: if it has been granting, the switch is alive and only the link between the two is cut, so it refuses the
promotion. Without that, a one-way cut has the switches depose each other in turn.

## What the checkers found

A processor went silent, its lease ran out, its death was proposed, and then the partition healed. The switch answered its
next heartbeat with a lease, the program thawed, and the commit landed 6 ms later (simulator seed 3349). We had reasoned that
the hold travels ahead of the lease on the same link, and that this was enough. Now a processor that has not confirmed its
hold gets no lease.
