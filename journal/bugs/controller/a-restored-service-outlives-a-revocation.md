# A restored service outlives a revocation (a-restored-service-outlives-a-revocation)

Found by a model tester. It is open.

**How it showed.** A service was restored into a new cluster, and its tenant's credentials were revoked there. It restarted, and was stopped. A copy of its last credentials then deleted a volume.

**Cause.** A start gets the lesser of the rack's generation and the launch's. A restored launch keeps the old cluster's, which can be above all of the new one's.

**Test.** `testing/regressions/backups/a-restored-service-outlives-a-revocation.py`.
