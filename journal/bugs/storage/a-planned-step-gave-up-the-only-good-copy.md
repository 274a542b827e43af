# A planned step gave up the only good copy (disk-1, 4, 8, 10)

**Found** by a model tester. `drain` and `restart` exited with 0 and lost pages beside a disk that failed reads. A drained blade with the only good image was never asked for it.

**Cause.** They counted copies, and read none. A rebuild dropped a present member although it had passed pages on as corrupt.

**Fix.** See [the decision](../../decisions/a-copy-goes-once-the-rest-is-read.md). A drained blade that is kept for corrupt pages is now rebuilt on, and then drained again.

**Tests.** The scripts, and the simulator's `bad_disks` scenarios.
