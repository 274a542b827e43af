# A tester of the operator's tools, at 0.8

A model tester read the code of backups, restores, snapshots, `apply`, `down` and `up`, and ran 5c087c89 on four cores. Upgrades began with 27a980e6.

## Finds

Each has a file in `journal/bugs`, and a script of the same name with a control. The causes were read, and not proven by a fix.

| Find | Kind |
| --- | --- |
| `an-upgrade-replays-a-move-differently` | Lost data |
| `a-later-copy-displaces-an-unsaved-volume` | Lost data |
| `a-resize-puts-a-volume-out-of-reach` | Lost data |
| `a-restored-service-outlives-a-revocation` | Security |
| `a-restore-undoes-a-later-revocation` | Security |
| `a-repeat-after-a-doubtful-start-restores-everything` | Wrong answer |
| `a-partial-restore-starts-a-service-on-another-tenants-mount` | Wrong answer |
| `a-trial-restore-writes-to-a-mount-that-is-no-service` | Wrong answer |
| `an-incomplete-backup-keeps-a-volume-without-its-class` | A backup does not restore |
| `a-restore-fills-the-disks-and-ends-another-tenants-service` | Needless death |
| `down-ends-another-hosts-task-that-dies-with-any-copy` | Needless death |
| `a-drain-stops-a-service-for-a-host-with-a-full-disk` | A sound service stops |
| `apply-stops-a-service-for-a-volume-that-cannot-be-mounted` | A sound service stops |
| `a-resized-volume-does-not-mount-on-a-full-disk` | Unavailable |

## What held

- Seven random runs filled small ext4 disks under storage blades and backups, and four of them also under controller replicas and logs. They took snapshots, clones, resizes, restores, kills, `restart`, `down` and `up`. A model checked 7.4 million page reads and 31,000 writes, and found nothing wrong or lost. No rack was sealed. No later read showed any of 2,780 one-page writes that got `ENOSPC`.
- Four runs filled one disk under the whole cluster from 8 to 24 volumes at once. No part exited, and the rack started again after a kill.
- One upgrade and nine other rounds of `down` and `up` on three hosts, in turn, staggered and at once, kept six services' synced writes and last saves. The services had volumes or a mount, and backups ran in between.
- 314 clones and backups of mounted volumes had every unsynced write, and the backups were of one moment. Meanwhile the service kept its memory through 59 moves, 25 resizes, and kills and restarts of blades, switches and leaders.
- 95 volumes with odd sizes and growths matched a model after backup, restore and clone.
- Twelve resizes under ext4, up to 20 TiB, kept its files and passed `e2fsck`.
- Of 123 damaged logs of a lone controller replica, 83 were refused, and the rest answered as before.
- 3,500 volumes with the longest names were saved and restored.

## Leads

| What | Evidence |
| --- | --- |
| While the cluster's folder is full, services do not come back after `up`, and their logs cannot say why. They start once there is room, unless they have been given up by then. | Seen once |
| A mount that grows its file system holds up its program: 16 s for 2 TiB, and 50 s for 20 TiB. After a resize, that falls into a move's pause. | The times were seen, and the pause was read |
| A backup reads services at its start, and volumes at their tenant's turn. One that `apply` replaces in between is saved in its old form beside its later volume. | Read |
| A service that a revocation had cut off has current credentials again once it is restored into a new cluster. | Read |
| `restore` takes a job that soon exits with 125 to 127 for one that never ran, so its repeat runs the job again. | Read |
| `restore --only` gives a tenant neither its user nor its quota in a rack that the backup lacks. | Read |
| A cluster's copy finds its original's services through `status`, which forgets one after 2,048 later exits. | Read |
| `down` on several hosts does not count a service that is between two starts, or the memory of one that is moving. | Read |

A resent write that is refused as corrupt or invalid now waits until its first sending has expired, by reading. That was not run.
Nor were full disks of XFS or Btrfs, a lack of inodes, or a snapshot of a bad page while the good blade is away.
