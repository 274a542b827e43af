# A restore fills the disks and ends another tenant's service (a-restore-fills-the-disks-and-ends-another-tenants-service)

Found by a model tester. It is open.

**How it showed.** The disks were 15% full. `restore --only` wrote out 12 snapshots of 40 MiB until they had no room, and another tenant's mount and service failed.

**Cause.** A restore fills its volumes as any task does, and shares no page between a volume and its snapshots.

**Test.** `testing/regressions/backups/a-restore-fills-the-disks-and-ends-another-tenants-service.py`.
