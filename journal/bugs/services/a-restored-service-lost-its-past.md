# A restored service ran as another host's user, or on another volume (backup-22)

**Found** by a model, testing 0ef09670. With its host drained it ran elsewhere as root. Another took whatever volume was mounted at its path.

**Cause.** `restore` made the nearest host the service's origin, and a backup did not record the mounts that it had used.

**Fix.** `RestoreService` carries the old host and the volumes, and the controller places the service by its usual rules or refuses it.

**Cost.** Backups of 0ef09670 do not name the volumes, so their services that use mounts wait until every saved mount has started.

**Tests.** The script, both `a-trial-restore-*` scripts and `a-restored-service-commits-to-another-volume.py`.
