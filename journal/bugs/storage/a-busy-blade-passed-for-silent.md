# A busy blade passed for silent

**Found** by a model tester. On a disk of 100 reads a second, deep reads, a rebuild or a cold start of 3,000 volumes had sound blades declared dead, and regions whose last copy they had were lost.
A rebuild over a link of 2 Mbit/s did the same.

**Cause.** A lane sent its answers only after a whole batch of frames, each of which waited for the disk. A last copy's grace was spent on its worst lane, though others delivered.

**Fix.** A lane on a disk sends what it has queued every 20 ms. An export ends after 20 ms, a batch fetches at most 256 pages ahead, and one sync serves a turn's stamps. The grace runs only
while no pipeline hears the blade. Never spending it while heartbeats come was tried first. Tasks then wait for ever behind links that carry no page, which a scenario forbids.

**Left.** Only a whole frame counts as life, so a link that completes none in 20 s still loses a last copy. A last copy with one lane stuck for good keeps that lane's requests waiting until `declare-dead`.

**Tests.** The five scripts. The one for the cold start slowed its syncs with `strace`, under which they all gave `ENOSYS` once the volumes opened, so it now preloads a library.
