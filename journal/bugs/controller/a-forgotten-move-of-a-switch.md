# A forgotten move of a switch

## What happens

A switch moves to a spare machine. Both switches are then cut off with some blades and tasks, and the log goes back to before the move. The old machine
is turned on again, its switch takes over, and the parts behind the cut are declared dead. The cut-off pair goes on leasing to each other, so a dead task's
writes are acknowledged. `a-forgotten-switch-serves-behind-a-cut` shows it on real processes.

## Why no fix keeps the other promises

Take three histories.

1. Both switches are cut off from the controller, and nothing else happens. Promise 6 requires their tasks to carry on, for as long as that lasts.
2. No switch has ever moved. The site loses power, and all comes back but the host with the active switch and a processor blade. Promise 10 requires the other switch
   to take over by itself, and to declare that host's parts dead.
3. The history above.

The parts behind the cut receive the same messages in 3 as in 1, so they carry on. If the restore also restarts the other parts, those have the same disks and receive the same
messages in 3 as in 2, so they declare the deaths. No message crosses the cut, and no bound on time helps. So promise 5 breaks in 3 unless 6 breaks in 1 or 10 in 2.

| Option | Why not |
| --- | --- |
| A switch that has ever moved neither gives nor takes a standby's lease | Gives up 1 for good, since a backup can be of any age. Every loss of the majority would stall that rack's tasks. |
| After a cold start, a takeover from a silent switch waits for `declare-dead` | Gives up 2, which is far more common. And it misses the case in which both switches have moved. |
| After a cold start, no silent part dies without `declare-dead` | Complete, and gives up 2 altogether: no service would come back unattended. It also only moves the operator's word to another command. |
| Running parts report the addresses that they knew | Helps only if one outlived the restore on the near side, and speaks before the old machine's switch joins. |

A forced recovery rests on the same word already: if the replicas that it gives up are only cut off, they are a majority with a rack of their own.

## What holds

The two sides never serve one region unasked. The near side inherits every group, so a region with a blade behind the cut is tainted or lost, and a volume waits for that blade. The script checks
this for a region. The far side's tasks therefore read nothing stale until the operator accepts another copy.

## Later

The third option was taken after all, as part of [the roll call](../../decisions/a-roll-call-and-a-seal.md). History 2 now waits for `controller proceed`, and the script holds.
