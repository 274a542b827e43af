# No takeover from a switch that tasks cannot dial (links-13)

Found by a model tester. It is open.

**How it shows.** If a firewall on the active switch's host drops new incoming connections, new programs hang and the standby does not take over.

**Cause.** By reading at 0ef09670: A trial counts as lost only after a ping has passed, and all trials are outgoing (`sup/failover/trials.rs:36`).

**Fix.** None was attempted.

**Test.** `testing/regressions/links/no-takeover-from-a-switch-that-tasks-cannot-dial.py`, which is expected to fail.
