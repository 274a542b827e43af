# A firewall on the standbys host stops the rack (links-12)

Found by a model tester.

**How it shows.** If a firewall on the standby's host drops new incoming connections, a `restart` of the active switch makes the switches take turns, and requests fail.

**Cause.** By reading at 0ef09670: The standby hears processors by dialling them, but must be dialled once it is active. Nothing remembers a takeover that failed (`sup/failover/standby.rs:247,255`).

**Fix.** A standby counts a processor as heard only once [that has dialled it](../../decisions/who-reaches-whom.md).

**Test.** `testing/regressions/links/a-firewall-on-the-standbys-host-stops-the-rack.py`.
