# A cut shorter than silence kills a hosts blades

Found by a model tester. It is open.

**How it shows.** TCP's backoff stretches a cut of 0.7 s to a whole `silence`, so the host's blades and tasks die.

**Cause.** Not established.

**Fix.** None was attempted.

**Test.** `testing/regressions/links/a-cut-shorter-than-silence-kills-a-hosts-blades.py`, which is expected to fail.
