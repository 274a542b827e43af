# No takeover from a switch that tasks cannot dial (links-13)

Found by a model tester.

**How it shows.** If a firewall on the active switch's host drops new incoming connections, new programs hang and the standby does not take over.

**Cause.** By reading at 0ef09670: A trial counts as lost only after a ping has passed, and all trials are outgoing (`sup/failover/trials.rs:36`).

**Fix.** A trial of a processor ends with [its dialling back](../../decisions/who-reaches-whom.md). The takeover comes after about 5 s.

**Test.** `testing/regressions/links/no-takeover-from-a-switch-that-tasks-cannot-dial.py`.
