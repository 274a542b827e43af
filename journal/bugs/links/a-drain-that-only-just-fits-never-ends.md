# A drain that only just fits never ends (links-6)

Found by a model tester. It is open.

**How it shows.** A drain that only just fits is accepted, and stalls with one extent left while `status` says `healthy`.

**Cause.** By reading at 0ef09670: The check adds up room (`core/control-state/src/parts.rs:282`), and copies are placed greedily.

**Fix.** None was attempted.

**Test.** `testing/regressions/links/a-drain-that-only-just-fits-never-ends.py`, which is expected to fail.
