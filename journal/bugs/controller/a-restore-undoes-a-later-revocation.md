# A restore undoes a later revocation (a-restore-undoes-a-later-revocation)

Found by a model tester. It is open.

**How it showed.** A cluster lost its disks, and started afresh with its secret. The operator revoked a tenant's key, and restored a backup. That key then deleted a volume.

**Cause.** `restore` commits the backup's generation, which is that key's own. The new log had counted from zero, so its revocation was below that.

**Test.** `testing/regressions/backups/a-restore-undoes-a-later-revocation.py`.
