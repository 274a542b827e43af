# A tester of backups, drains, exports and mounts

A model that had written none of this code read it, and then ran it at 2cc8ba74 and at 5d746d2a. Each trial ran once, on one host.

## Found

Each script failed at 2cc8ba74.

| What happened | Why | Outcome |
| --- | --- | --- |
| After an incomplete backup, `restore` exited with 0 and started a service on one restored volume and one of the present. | A volume that was newer than the kept backup was there only as `NAME@later`, and did not count as lacking. | Fixed. `backups/a-restore-starts-no-service-whose-volume-the-backup-lacks.py` |
| A backup whose processor blade died replaced the manifest, and said to "mend or delete" a sound volume. | The failure of its own task counted as the volume's fault. | Fixed. `backups/a-backup-that-loses-its-processor-blames-no-volume.py` |
| `apply` killed a service that was saving, if two services exchanged volumes. | That path used `stop`, with the class's timeout. | It now gives 24 h. `services/an-exchange-of-volumes-lets-a-service-save.py` |
| A `ready` program with `=` in its path passed without running. | `env` took it for a variable. Its author found that by reading. | Fixed. `services/a-ready-program-has-an-equals-sign-in-its-path.py` |
| SQLite with `synchronous = off` on a `--map` file rolled back another folder's commit. | Its journal is hot before it takes the exclusive lock. | Passed to the author of that change, with a script |
| A write that its NBD client gave up in a short outage replaced a newer one, on the same export. So it did at 5d746d2a. | See [fencing an export](../decisions/fencing-an-export.md). | Open. `clients/a-write-given-up-in-a-short-outage-lands-later.py` |

For the last, probing an older connection once after each new one was considered. It would miss a client that sends again on a connection that it had already.

By reading, a mount could also fail if one of its users exits just as their paused host wakes. Five such pauses did not show it.

## What held

- Seven backups of three volumes under a writer were each of one moment, six of them with a kill of the switch, the leader or a storage blade in their first 60 ms. Two killed backups left no snapshot.
- A sealed rack refused `backup`, `restore` and `export --exclusive`, and the folder kept its later backup. After the loss was accepted, that restored a mount, its user, and a service under its tenant's user.
- A service that was overdue in a drain outlived a second drain, an `apply`, a takeover and a refused `restart`, got one SIGTERM, and saved. It started again after its processor blade's death. `down` killed it and said so.
- A flush of a region passed a takeover and a dead mirror, failed on a lost region, passed after a reset, and did not count as a write.
- Of four exclusive exports at once, one was left. Without a majority the old one lived. One in the old export's `--group` fails with that, and says only that it has ended. One of a taintable region taints it.
- A frozen mount with a waiting writer was backed up, and `down` ended it.

## What worked at 5d746d2a, and did not at 2cc8ba74

| Use | The gain |
| --- | --- |
| A program uses another rack's mount. With mounts of two racks, only `depends_on = "nothing"` is left. | It cannot outlive that behind a cut. |
| A service under a tenant's user has its grace while some tenant has a volume mounted on its host. | It cannot change that volume after its failure. |
| What root's task with a grace mounts is seen by its host. | The same |
| A service that once read another tenant's mount starts again after that has been stopped. | It cannot write beneath it. |
| A service that `apply` has moved off a mount outlives that mount's stop. | None for that service |

## The tests that 962a3ea8 changed

- The three deleted scripts and one variant were right for their release. Their subject is now refused, which a new script checks.
- The eleven that moved from another rack to another tenant keep their verdicts. `service-fails-in-a-dead-mount` must kill its service itself, and still checks the wait.
- `program-outlives-its-mount` demanded the bug. `stopped-service-keeps-its-name-locked`, `a-service-waits-for-the-replaced-volume`, `restart-all-stops-at-a-mapped-files-mount` and `what-if-misses-a-mount-s-user` changed only their set-up. `a-failed-program-renames-on-a-mount` is stricter.
- The first variant of `restart-fails-a-map-on-another-tenants-mount` now checks only a refusal. Its other variant still checks `restart`.
- The test of interrupted growths accepts a refusal to grow after any cut, and so no longer shows that a growth resumes by itself. Erasing that room unasked was the bug.
- **`apply-stops-a-service-for-a-folder-that-it-has-left` had become weaker.** Its new SIGTERM failed the service that it is meant to keep running, and nothing checked that. Its author was told.

## Not tried

Several hosts, containers beside mounts, full disks and quotas, forks, and the tracer.
