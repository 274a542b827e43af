# A drain over a slow link loses an unmirrored region

Found by a model tester.

**How it shows.** On an idle rack with 32 pipelines, one host's link carries 8 Mbit/s. Nothing fails. A `drain` of the memory blade behind
that link gets it declared dead for its silence, and the unmirrored region on it is lost. With one page to copy, the drain succeeds.
It also showed at 10 Mbit/s, and with 8 pipelines at 2 Mbit/s, but not at 30 Mbit/s.

**Cause.** By reading, that of [a rebuild over a slow link](a-rebuild-over-a-slow-link-loses-its-regions.md): `Blades::heard_on` counts only
whole frames, and every pipeline asks for a chunk at once. An unmirrored region gets no `last_copy_grace`, so 5 s are enough.

**Fix.** Once a ping has waited for two rounds, the pipeline asks the kernel whether the link has carried part of a frame in the last one: data has arrived, or a backlog of over a page is being acknowledged. Either counts as life. A blade whose lane is stuck sends nothing and soon has no room, so it is still declared. A sound link costs no call.

That alone failed in three runs of six, since TCP starved one of the 32 lanes altogether. So no lane's wait counts from before the last time that any lane of its blade crawled so.

The find was of the direction towards the switch. The other one had the same fault: a drain *onto* a slow host lost the unmirrored regions that were there already.

**Test.** `testing/regressions/links/a-drain-over-a-slow-link-loses-an-unmirrored-region.py`, in both directions.
