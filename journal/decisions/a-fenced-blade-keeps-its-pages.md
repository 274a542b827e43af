# A fenced blade keeps its pages

**The problem.** A cut of 1.2 s ends a host's memory blades, which restarted by `exec` and so dropped memory that was intact. Every page then crossed the network again: by arithmetic, 375 GB for one blade of a full rack.

## The design

A blade that was declared dead while it ran begins its next incarnation in the same process, and sets its replicas aside as *seeds*. A group that is rebuilt there begins with its seed, as a partial copy.
The switch asks the source and the target for the digests of 256 pages between the same two writes, and copies the pages that differ. The controller sends a group back to that blade if the group still waits for a target when the blade returns.
It never waits for the blade, so a small rack with a spare blade is whole again before that.

| Choice | Against the other |
| --- | --- |
| Compare digests, and not sequence numbers | A memory blade keeps no number for each page, and a list of changes at the source would have to outlive takeovers and be bounded. Digests trust nothing that the dead incarnation did. They are those that scrubs and volumes use. |
| Compare at one point of the sequence | Our plan was to refuse a kept page once a write had touched it. That needs a list of writes. Two replicas that are equal at one point stay equal, so nothing is listed and no write waits. |
| The seed enters when the replica becomes partial | At `Open` it could pass for a whole, empty copy. The copier already overwrote whatever a partial copy held, so stale pages there are nothing new. |
| Stay in the process | Keeping the memory file across `exec` means trusting page tables that threads were changing, and frames lent to a switch. Copying out of it needs the memory twice. In the process it is only state machines, which the simulator runs. |
| `exec` remains, if a data lane does not drop its links within 1 s | A blade may have died of a stuck thread. It also remains for storage and disk-memory blades, and for a blade without pages. |

Seeds count against no quota. So they are freed when the host's memory is short, or when no copy has been built on the blade for 30 s.

## Results

A region of 16 MiB had 64 pages changed during its blade's pause. The rebuild copied 256 KiB, where it had copied 16 MiB (`a-paused-blade-keeps-its-pages.py`).
