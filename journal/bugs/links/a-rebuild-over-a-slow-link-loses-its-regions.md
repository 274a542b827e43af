# A rebuild over a slow link loses its regions

Found by a model tester. It is open.

**How it shows.** On an idle rack with 32 pipelines, one host's link carries 2 Mbit/s. A memory blade on another host crashes. Within half a
minute its mirror behind that link is declared dead for its silence, and the region is lost. With one page to copy, nothing more dies.
Runs of up to a minute lost nothing at 10 Mbit/s, nor with 16 pipelines at 4 Mbit/s or 8 at 1 Mbit/s.

**Cause.** By reading. Every pipeline asks for a chunk of 256 KiB at once, and the answer to its ping waits behind that. `Blades::heard_on`
counts only whole frames, and one lane that has had none for `last_copy_grace` is enough, however much arrives on the others.

**Test.** `testing/regressions/links/a-rebuild-over-a-slow-link-loses-its-regions.py`, which is expected to fail.
