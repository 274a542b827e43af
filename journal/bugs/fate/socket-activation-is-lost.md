# Socket activation is lost (use-8)

Found by a model tester. It is open.

**How it shows.** Socket activation fails under `fatewire run`, and under `fatewire-runc` without a manager, because `LISTEN_PID` names the pager.

**Cause.** By reading at 0ef09670: `access/pager/src/process_tree/launch.rs:66` starts a child, and `LISTEN_PID` still names the pager.

**Fix.** None was attempted.

**Test.** `testing/regressions/containers/socket-activation-is-lost.py`, which is expected to fail.
