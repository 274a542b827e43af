# A cut shorter than silence kills a hosts blades

Found by a model tester.

**How it shows.** TCP's backoff stretches a cut of 0.7 s to a whole `silence`, so the host's blades and tasks die.

**Cause.** A heartbeat was sent again after about 34, 102, 238, 510 and 1,054 ms, by arithmetic. We believe that the linear timeouts which the link asks for never applied, since Linux withholds them from a connection in its first slow start.

**Fix.** [A stuck link is replaced](../../decisions/a-stuck-link-is-replaced.md).

**Test.** `testing/regressions/links/a-cut-shorter-than-silence-kills-a-hosts-blades.py`.
