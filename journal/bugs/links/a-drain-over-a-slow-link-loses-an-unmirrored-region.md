# A drain over a slow link loses an unmirrored region

Found by a model tester. It is open.

**How it shows.** On an idle rack with 32 pipelines, one host's link carries 8 Mbit/s. Nothing fails. A `drain` of the memory blade behind
that link gets it declared dead for its silence, and the unmirrored region on it is lost. With one page to copy, the drain succeeds.
It also showed at 10 Mbit/s, and with 8 pipelines at 2 Mbit/s, but not at 30 Mbit/s.

**Cause.** By reading, that of [a rebuild over a slow link](a-rebuild-over-a-slow-link-loses-its-regions.md): `Blades::heard_on` counts only
whole frames, and every pipeline asks for a chunk at once. An unmirrored region gets no `last_copy_grace`, so 5 s are enough.

**Test.** `testing/regressions/links/a-drain-over-a-slow-link-loses-an-unmirrored-region.py`, which is expected to fail.
