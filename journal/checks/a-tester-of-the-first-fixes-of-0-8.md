# A tester of the first fixes of 0.8

A model tester read the fixes from fab84519 to 3c6eb67d, and tried them for half an hour on real processes. It used four cores of a heavily
loaded machine, so it judged no timing. Each find ran at least three times, once without its trigger, and once on 0.7.0.

## What it found

| Find | Kind | In 0.7.0 |
| --- | --- | --- |
| [A write during a passing read error stops the last copy](../bugs/memory/a-write-during-a-passing-read-error-stops-the-last-copy.md) | Lost pages | No |
| [A restart erases a disk-memory blade's only copy](../bugs/memory/a-restart-erases-a-disk-memory-blades-only-copy.md) | Lost pages | Yes |
| [Another volume erases a journal's record](../bugs/mounts/another-volume-erases-a-journals-record.md) | Lost commits | No |
| [A stale record admits another volume's journal](../bugs/mounts/a-stale-record-admits-another-volumes-journal.md) | Lost commits, wrong rows | Yes |
| [An old seal admits any journal](../bugs/mounts/an-old-seal-admits-any-journal.md) | Wrong rows | Yes |
| [A restore piles unrelated volumes on two disks](../bugs/storage/a-restore-piles-unrelated-volumes-on-two-disks.md) | A failed restore | No |
| [A restored database is refused its own journal](../bugs/mounts/a-restored-database-is-refused-its-own-journal.md) | A refusal | No |
| [One lost page holds up every restart](../bugs/storage/one-lost-page-holds-up-every-restart.md) | A hang | No |
| [A second move is refused for an inner connection](../bugs/move/a-second-move-is-refused-for-an-inner-connection.md) | A refusal | No |

## What held

| Area | What was tried |
| --- | --- |
| The upgrade | Eight random histories of 60 or 70 steps on 0.7.0, with snapshots, clones, resizes, backups, restores, seals, drains, restarts, moves and users. After `down` and `up` no rack was sealed, and every volume had its groups and its pages. |
| Other upgrades | Forks of one and three extents, before, between and after `volume choose` and `volume move`. An unfinished restore, whole and with `--only`. Nine mapped SQLite services, in three journal modes and on three kinds of folder. |
| Freeing in steps | Four runs of 120 random steps with wide trims, snapshots, clones, deletions, restores and kills of storage blades, checked against a model. |
| Bad disks | 64 passing read errors on one or all storage blades after cold starts, beside writes, trims, snapshots, `scrub`, `drain` and `restart`. No read was wrong, and every page came back. `drain`, `remove` and `restart` kept a storage blade's only copy. |
| `restart` | 45 restarts of DRAM, disk-memory and storage blades, under writes and while tasks and snapshots came and went. None was refused. |
| Moves | Redis, nginx, a JVM, Go, Node and SQLite moved eight times each within a host, with a `--volume` and under load, and no client saw an error. Redis kept 8,400 connections. A JVM, Node and asyncio moved four times each between hosts. |
| NBD | `nbdcopy`, `qemu-img` and `fio` over TCP, with several connections that wrote the same bytes. |

## Not tried

- `--map` under a tenant's user, since the machine's `/dev/fuse` is closed to ordinary users.
- Upgrades on several hosts or racks, after a crash, or from before 0.7.0.
- Full disks and the reserve for new copies, the pool, limits, containers, and cuts between hosts.

## Leads

- A rebuild that waits for an unreadable page never ends. From the code, `age_repairs` then never again tries a blade that was once full or short, and four such rebuilds hold up their pipeline's other moves.
- With whole leaves unreadable on every copy, `scrub` of two 80 MiB volumes took over 25 s, and the logs grew by tens of MiB. Each page reads its leaf again, and logs that.
- Rechecks of unreadable pages back off to an hour, so a copy can lack pages long after the disk is sound.
- From the code, a move silently resets an inner Unix connection if neither the process that listened nor the one that connected is still in the service.
- From the code, a volume that another host has once mounted cannot be mapped while a firewall drops packets to that host's processor blade.
- From the code, a rack whose topology names storage blades that have never joined serves no tenant.
- After all their volumes were deleted, 160 MiB disks on tmpfs stayed at least a quarter full for 90 s, also in 0.7.0. The cause was not looked for.
