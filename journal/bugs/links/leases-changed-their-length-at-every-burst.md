# Leases changed their length at every burst

A model tester found it, and another model fixed it.

**How it showed.** A loaded switch changed its lease's length 27 times in 73 s (fleet-5).

**Cause.** A late grant did not end the run of timely ones, and that run could have begun before the long leases did.

**Fix.** Both now begin it anew. A switch with a late grant every few seconds keeps long leases, and so its takeover is slower.

**Test.** `fleet/leases-change-their-length-again-and-again`, and a unit test in `lease_length.rs`.
