# A drain refuses jobs that other blades could take (control-9)

Found by a model tester. It is open.

**How it shows.** `run --detach` without `--on` fails with "r0-proc0 is drained", though another blade is free.

**Cause.** By reading at 0ef09670: The placed attempt is refused (`core/processor/src/calls.rs:149`), and a first attempt is never repeated (`services.rs:261`).

**Fix.** None was attempted.

**Test.** `testing/regressions/controller/a-drain-refuses-jobs-that-other-blades-could-take.py`, which is expected to fail.
