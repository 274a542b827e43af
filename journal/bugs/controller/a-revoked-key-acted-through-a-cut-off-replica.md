# A revoked key acted through a replica that had been cut off (a-revoked-key-acts-through-a-cut-off-replica)

Found by a model tester in the last check of the promises, and fixed by a model.

**How it showed.** After `--revoke` had returned, the old key made a region in 13 of 16 tries at 0ef09670. Its command had waited at a follower whose host was cut off.

**Cause.** Only the replica that took a command checked its key, and it forwarded the tenant's name alone.

**Fix.** It forwards the whole claim, and the leader checks that again. Such a replica can still answer a read until it learns of the revocation.

**Test.** `testing/regressions/controller/a-revoked-key-acts-through-a-cut-off-replica.py`.
