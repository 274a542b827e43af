# Upkeep stalled and killed storage blades (size-1, disk-7)

**Found** by model testers. Deleting one of 60 snapshots, or a scrub on disks of 12 ms, stalled every volume for over 20 s, and both blades were declared dead.

**Cause.** A removal read every relative's leaves in one commit, under the store's lock. A scrub's step was 256 pages, however long those took.

**Fix.** A discard that would read more than 32 leaves moves the rest to a bin, which is emptied in steps of 20 ms. That covers deletions, wide trims, a catch-up's fallback and the journal's
replay. A step of digests ends after 20 ms, and a chunk spans at most 16 leaves. A new kind of journal record was planned, and is not needed, since no slot is reused before the next checkpoint.
Bins first took a quarter of all ids, which a test with random ids showed as a damaged root.

**Cost.** Room comes back later: 4,096 leaves with 60 relatives need 80 s of reads at 3,000 a second. One step still reads one leaf of every relative.

**Tests.** The scripts, and `a_wide_discard_is_freed_in_steps_across_starts_and_spares_what_relatives_have`.
