# A tester of the clients at 0.8

A model tested `run`, mounts, mapped files, containerd and the library at 5c087c89, for 45 minutes on four cores. It read the NBD server, but did not run it under faults.

## Found

All seven are open. Each showed in every one of at least three runs, and its control passed.

| Bug | Takes |
| --- | --- |
| [A deleted journal comes back](../bugs/mounts/a-deleted-journal-comes-back.md), and undoes commits | One killed mount |
| [A volume that is taken back gets a later log](../bugs/mounts/a-volume-taken-back-gets-a-later-log.md) | Plain use |
| [An overlay answers from a stopped mount](../bugs/mounts/an-overlay-answers-from-a-stopped-mount.md) | Plain use |
| [Ended evictors use up a container's process ids](../bugs/pager/ended-evictors-use-up-a-containers-process-ids.md) | Plain use |
| [A failed program changes a volume through an overlay](../bugs/mounts/a-failed-program-changes-a-volume-through-an-overlay.md) | A class with a grace |
| [A refused discard zeroes remote pages](../bugs/pager/a-refused-discard-zeroes-remote-pages.md) | A rare call |
| [A title in paged memory vanishes](../bugs/pager/a-title-in-paged-memory-vanishes.md) | A rare call |

## What held

| Subject | Trial |
| --- | --- |
| The library | 870,000 calls on a region, a volume and private regions matched a model, with deadlines of 1 ms to 2 s, of which 7,700 more ran out. Tasks, mappings and ports came and went. There were 57 kills and pauses on one host, and 140 cuts, resets, delays and pauses on three, with `compress`. |
| A mount's skipped flushes | Six direct writers and three syncing threads kept 32,095 synced writes through 73 kills of the mount or of every part. |
| containerd 1.6 | 18 stops were no crash, also with `kill --all`, `rm --force` or a pause. Of 22 scenes, all but the zombies matched plain runc or the manual: terminals, input, statuses, limits, `exec`, and a killed daemon or shim. |
| Rare memory calls | Failed `mmap`, `munmap` and `mremap`, seals, `MADV_REMOVE`, KSM and `MADV_WIPEONFORK` gave native answers, traced and untraced. |
| A full disk | A long direct write through a mount gave `ENOSPC`, and never a false success, in 4 of 4 runs. |

## MariaDB

MariaDB 10.11.19 on a `--volume` reported a corrupt index twice in about 1,550 rounds of kills. Both followed a kill of every part. No round lacked an acknowledged row otherwise.
The second had a cap that it fitted, and its table was kept: one leaf page from before the last checkpoint was all zeros.

**MariaDB can do that by itself.** A preloaded library logged its writes and syncs, with `innodb_use_native_aio=0`, and delayed each write of the table by up to 2 ms and each sync's return by 15 ms.
Natively, 6 of 534 checkpoints then passed page writes that no sync of their file had covered. On a volume 1 of 652 did. The library shut ext4 down at such a checkpoint, and natively that corrupted the table twice.
In the one that was examined, the pages were on the device, under extents that were still marked unwritten. Such a page reads as zeros.

Its source fits: `log_checkpoint` syncs before it reads the oldest modification, and `fil_space_t::flush_low` clears its mark after the sync.

That is the likely cause of the two, but it is not proven, since nobody looked under their extents. Without the delays, 199 native rounds were clean. Nor does it plainly explain the earlier report of missing rows.
If it returns, compare `filefrag -v` of the table with the loop device's blocks. A page that is there, under an unwritten extent, was kept by the rack.

## Leads

- A `brk` that shrinks the heap over a sealed page hung the program, traced and untraced. The kernel may leave its userfaultfd waiting for an event.
- A write to a buffer after `vmsplice` no longer reaches the pipe once the page has been evicted. `MADV_FREE` of a range that ends in shared memory gives 0 for `EINVAL`. Traced, a private mapping of a write-only `/dev/zero` succeeds. The manual lists none of these.
- By reading, on a kernel whose loop driver takes a short write for success, a mount answers reads with old data for a second after a full disk has refused one.
- By reading, renaming a folder above a mapped SQLite database makes its journal seem gone. An encrypted database's WAL mode is not recognised.
- By reading, a program that gets a volume's descriptor over a socket, or through a container's `exec`, is no user of that mount, and can write there in its grace.
- Not tried: mounts on several hosts, containerd with images or user namespaces, and the two unexplained SIGKILLs.
