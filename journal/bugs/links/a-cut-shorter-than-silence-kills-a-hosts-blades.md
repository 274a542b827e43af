# A cut shorter than silence kills a hosts blades

Found by a model tester.

**How it shows.** TCP's backoff stretches a cut of 0.7 s to a whole `silence`, so the host's blades and tasks die.

**Cause.** A heartbeat was sent again after about 34, 102, 238, 510 and 1,054 ms, by arithmetic. We believe that the linear timeouts which the link asks for never applied, since Linux withholds them from a connection in its first slow start.

**Fix.** [A stuck link is replaced](../../decisions/a-stuck-link-is-replaced.md).

**A second cause.** After that fix, a storage blade still died in one of 30 loaded runs, whose logs are lost. We timed 560 returns from such a cut on crowded cores. The longest silence was 0.89 s:
the cut, a heartbeat's interval, and a probe's. So crowding alone leaves 0.1 s to spare. But the detector looked for a stalled core only once, halfway through `silence`. Taking the storage blade's core away for 0.45 s at
the end of the cut gave the same death in 2 runs of 2, and in none of 2 with a second look at nine tenths. That the first death had this cause is likely, and not proven.

**Test.** The scenario `a_core_that_goes_away_at_the_end_of_a_short_cut_kills_nobody`, and `testing/regressions/links/a-cut-shorter-than-silence-kills-a-hosts-blades.py`.
