# Switches that disagreed on the round trip (controller-5)

Found by a model tester, and fixed by a model.

**How it showed.** `round_trip` had been raised on one switch's host, and the other switch was drained. They replaced each other 103 times in 18 s.

**Cause.** The standby judged the active switch's rarer renewals by its own short timeout. It also waited out only its own, shorter lease.

**Fix.** A renewal carries the active switch's timing. The standby uses the longer of the two to judge it and to wait out its leases, and serves under its own.

**Cost.** None.

**Left.** A standby with the smaller value that has never had a renewal waits too little, if the old switch still serves on a majority's lease. The rows would have to hold the timing.

**Tests.** The script `controller-5`.
