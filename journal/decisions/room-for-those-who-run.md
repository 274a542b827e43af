# Room for those who run

**How it showed.** A program allocated 48 MiB, freed it and rested, again and again. Another host lost power while it rested, the rebuild took every blade's last byte, and the program ended at its next round.
Five smaller bugs were of the same kind: a copy that nobody needed yet took room that somebody did.

## A blade's size

| Option | Why it lost or won |
| --- | --- |
| Never shrink a private region's share of the blades | A full rack already holds data in only two thirds of what it has placed, and freed memory should serve new tasks. |
| Let growth drop copies that have been rebuilt | It undoes work, and races with the next death. |
| Keep a fixed share of each blade | It fits no program's peak. |
| **A task keeps a claim on what it has given back** | Only rebuilds, drains and moves respect it. It costs nothing until the rack is nearly full, and ends with the task. |

The first three were argued, not built. A claim needs room on as many blades as it has copies, so each blade counts for at most one copy of all claims. A task that regrows within its claim
may use the room that is kept for rebuilds, and `status` then says that this is gone. The price is that a group may stay on one copy for a program that never grows again.

## A host's memory

A drain filled another host, and a program of constant size there ended. The first idea was to stop copies before the host's reserve. That would not have helped: the program needed more than the whole reserve
for one pass over its memory, because it kept the remote copies of the pages that it had fetched. And a blade that dies on a short host could then never be rebuilt there.

So the pager now trades. When a write is refused, it lets those copies lapse, and has as many discarded as were refused. The controller also calls off moves to a short host, though not rebuilds.

The trade needs discards to renew a task's share, and holes were credited too. The switch now sends a probe ahead of each discard while a blade is short, and credits the pages that were filled.

## A drain that only just fits

The last room was on the blade that held the waiting copy's mirror. Choosing targets more cleverly only makes that rarer. So when nothing else is being copied, the rack moves another group's copy onto
that blade, which frees a place that the waiting one can take. A drained blade whose copies wait makes the rack degraded.

## A copy that did not fit on a disk

The switch frees a stray copy only once its volume is whole, since it may be evidence or have a fallback. The blade now empties a partial copy that it gives up, and keeps its pedigree. The next attempt so starts from nothing.
