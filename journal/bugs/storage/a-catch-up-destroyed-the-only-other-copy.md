# A catch-up destroyed the only other copy

Id: record-1 at 0ef09670. A model tester found it, and a model fixed it.

**How it showed.** A mirror was catching up after a restart or a pause, and the other blade lost its disk. None of 256 flushed MiB could be read, and `volume choose` refused the mirror.

**Cause.** A rebuild marked the returning copy partial and overwrote it in place.

**Fix.** A blade first clones its whole copy under a hidden id, with its pedigree and retry table. It frees that *fallback* once the copy is whole again, or is freed.
`volume choose` puts the fallback back, on the chosen blade and then on the others, so that a loser is set aside and not erased. It needs `--mix` if the rows show that the blade has
caught up with only some extents.

**Rejected.**

- Putting the fallback back unasked. The partial pedigree may be the only proof that the group went on, and an old log would then serve stale pages.
- Letting `choose` take a partial copy. Its pages are of different moments.
- Keeping the fallback on a full disk. The mirror could then never catch up, and every later write would stay on one copy. So the fallback gives way, with a warning in the
  blade's log, but only to a write of its own rebuild, which shows that the source is there. On such a disk the loss is still possible.

**Cost.** One more sync for each extent that catches up, and room for the pages that differ until it has.

This is the scene of [the audit's 47 missing writes](../../checks/the-last-outside-check.md#the-restore-that-failed), which the script plays with `MODE=restore`. With the fix, that audit's seeds 43000 to 43003 found
all 26,330 flushed writes. A seed does not fix the timing, so that run may not have met a catch-up.

**Test.** The script, and the scenarios `lineage::a_mirror_keeps_its_flushed_writes_if_its_source_is_lost_at_any_step_of_its_catch_up` and `lineage::a_choice_erases_no_copy_that_was_catching_up`.
