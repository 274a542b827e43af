# One cut kills a blade twice (links-5)

Found by a model tester. It is open.

**How it shows.** A blade that only the standby can reach is declared dead twice for one cut.

**Cause.** By reading at 0ef09670: `sup/failover/standby.rs:184`

**Fix.** None was attempted.

**Test.** `testing/regressions/links/one-cut-kills-a-blade-twice.py`, which is expected to fail.
