# Only the operator destroys a possible last copy

## The problem

Two rules erased a copy unasked, each so that a volume would get its mirror back by itself.

- A copy from 1f194d9 or earlier has no lineage. One on a blade that the row called left behind was taken for stale, and rebuilt. After a restored backup it could be the later side of a fork, which `an-old-fork-passes-for-a-stale-mirror` showed.
- A mirror keeps its stale copy while it catches up. On a full disk it gave that up. If the source was lost just then, the extent had no whole copy left.

## The options

| Option | Verdict |
| --- | --- |
| Guess better | The old formats store nothing to guess from, and nobody knows whether a source will last. |
| Catch up in place, in the order of the writes | The blades keep no such log. |
| Put the stale copy back when room runs out | It would free the new pages. But the partial copy's pedigree may be the only proof that the volume went on. |
| **Keep the copy, and name the command that gives it up** | Chosen. It deletes both exceptions. |

`volume delete-copy` on a stale mirror marks that incarnation of the blade as expendable in the row, and the catch-up then overwrites in place as before. The mark needs no clearing, since a blade that falls behind again is a new incarnation.

## What it costs

A volume that was degraded under 1f194d9, or whose mirror's disk cannot hold the changed pages twice, stays `degraded` until the operator acts. It serves meanwhile. The unfinished catch-up keeps the room that it has taken.
