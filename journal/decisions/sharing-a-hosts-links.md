# Sharing a host's links

## The problem

Each port had its own connections to the switch. With 96 tasks that each keep one request in flight, a switch core carried a sixth of what it does on deep links,
because every request cost it a read, a write and a wake-up.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who holds the shared links? | Two relay threads of the processor blade, which has the keys to check a ticket, and knows the active switch. | A new part would need its own launch, fate and upgrade. |
| Which tasks share? | Those that start beside eight others. | All: the extra hop only slows a task that is nearly alone. So a blade's first eight tasks keep their own links, [until it has over 32](../measurements/the-targets-between-hosts.md#thin-tasks). |
| Which of their ports? | A port goes alone above 8,000 requests a second, and returns below 2,000. | Going by depth would give every pager's evictions a connection. |
| Where may a relay dial? | Only the switch that its blade follows. A port names an epoch and a pipeline. | An address from the port would let a tenant aim a part's credentials. |
| What does the switch see? | A link id for each channel, with the usual credits, greeting and close. | Nothing else in a pipeline had to change. |
| What if the relay is gone, as in a handover? | The port resends, and dials the switch itself after three failures. | Handing the links over. |

A stalled task's answers wait in the relay, up to its 256 slots, so it holds up no other. A port that was busy and then falls silent runs no code that could give its connection up, so the switch closes all but 256 of those.
Nothing enforces the rate, so a tenant with its own port code can load a trunk, within its credits.

## Gain

`bench-hosts.py --only thin`, two runs each: 33 (29–37) thousand operations a second before, and 89 (88–90) after. Forty quiet tasks had 44 connections, and now have 11 to 13.

## The roofline, and what is left

The experiment's bare forwarder reached 338 thousand with thin clients, but left out the hop from a task to its host's link, and 402 thousand on deep links. Profiles of the switch's core now show:

| Share | Deep | Thin |
| --- | --- | --- |
| The kernel | 67% | 78% |
| Of which waking the receiver's core | 17% | 20% |
| The cipher | 6% | 2% |
| Copies outside the kernel | 6% | 3% |

Between namespaces, the sender's core also runs the bridge, the receiver's TCP and its wake-up, which another machine would do for itself. In the thin case the tasks' five cores are 80% busy too,
mostly in switching between 96 threads. Larger batches on a trunk are the next thing to try. CUBIC in place of BBR changed nothing beyond noise. [A later profile](wake-ups-between-hosts.md) and [a run on separate machines](../measurements/one-rack-on-nine-machines.md) go on from here.
