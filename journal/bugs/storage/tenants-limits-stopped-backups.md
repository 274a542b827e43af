# Tenants' limits and deletions stopped backups and restores (backup-20, 23, 4)

**Found** by a model, testing 0ef09670. A volume whose class had become taintable could not be restored. A half-full table, or a volume that was deleted meanwhile, failed a backup.

**Cause.** The working volumes passed the checks meant for a tenant's new ones, and any failed cut was fatal.

**Fix.** The backups' tenant is exempt from both checks. A volume that the same log has deleted is left out.

**Cost.** A backup may fill a table while it runs, and still fails if the volumes take over half of one.

**Tests.** The three scripts.
