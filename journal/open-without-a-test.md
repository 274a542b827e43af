# Open bugs and suspicions that have no test

The README lists the open bugs that have a script. These have none. Model testers and the models that made the fixes found them, most by reading.
Each fix's own entry has the smaller gaps that it leaves.

## Known

| Id | What happens | State |
| --- | --- | --- |
| K7 | A direct read on NFS can be lost, if an outsider takes the descriptor or sets its flag, or a ring sends it | Three other routes are closed, and were tested against a mock list of mounts. A real test needs `scripts/guest`. |
| K18 | `every_scene_plays_as_it_would_natively` once failed now and then | Not reproduced in 127 shuffled scenes. It may have been pager-1. |
| K20, K31, K38 | Programs stood still for minutes on an overloaded host, and for seconds behind a silent blade | Not tried. Loads on four overloaded cores did not show it. |
| K28 | A processor blade dies when it loses its core for its whole `silence` | The half about a healing partition is fixed, and tested in the simulator only |
| K36 | Two late acknowledgements were put down to clock error | Not tried |
| K37 | Taint spreads too far after a reset | Did not show in three set-ups |
| K40 | `status` blames the network or the majority for other faults | Not tried |
| keep-6 | A volume that an earlier release deleted while its blade was away keeps its room | Its script needs that release. The changelog has a step. |

## What fixes left over

- **tracer-2b.** A closed regular file, or a close by io_uring or by a process that shares the descriptor table, can still redirect a resumed call.
- **tracer-6b.** A core dump has zeros after `SECCOMP_RET_KILL_THREAD`, and for a few unusual filters.
- **folder-1.** With three levels of mounts, `umount` of an inner one writes nothing once the outer has been replaced.
- **connect-3b.** In another mount namespace, `--map` included, `../x` from an inner mount lands on the inner volume once the outer has failed.
- **tools-15.** After one storage blade is lost, `down` and `up` leave an idle volume waiting until that blade is started, drained or removed. `status` does not name that way out.
- **storage-K22.** A blade exits if a rebuild or a catch-up does not fit, and again at each start. One run with full disks stalled with two of three blades gone. Mounts give `EIO`, and not `ENOSPC`.
- **history-2.** A write can still fail if its region is reset as the switch fails. **verdict-3** can lose an unmirrored region if `silence` is under 1 s.
- **services-1.** `down` exits with 0 if a processor blade that was paused when it began crashes in its flush.
- **admin-13.** A snapshot of a running topology, started at new addresses, keeps the secret and could fence its original.
- A mount that is killed with its guard and its processor blade answers until a processor blade or a mount next starts on that host.
- Services that 6ad22e0 stored can start before their mounts. `what-if` and `restart` do not know of a dependency on another rack's mount.

## Suspected loss or wrong answer

- A forced recovery can forget that a switch moved, or that a private region shrank. Epochs repeat after a second one from older disks.
- The switch tells processor blades of a region's reset before it loads its own tables. A write in that instant, and a takeover, could apply on both sides of the reset.
- If both copies of an index leaf are lost, and the absent blade missed a write, those 2 MiB are marked corrupt on both.
- A killed thread's exit stop can be lost. By reading, that can miss a robust list in remote pages.
- A POSIX lock that `run` inherits through `exec` is not its program's.
- `Barrier::standing` trusts `epoll_wait` with no timeout from several threads, which older kernels may not honour. Twice a library read was served just after `unmap` had returned.
- In one control run of copy-4 the copies were equal and the data came back, where the others refused the read. Nobody knows why.
- `down` skips its check of other hosts if the status is stale or fails, as during an election.
- A volume that is mounted later above a task's `--map` path hides the map.

## Suspected hang or needless failure

- In the simulator, at about dbb6d37, seeds 1006610 and 1015110 failed a volume's tasks though nothing was lost: a new switch chose the shorter copy, which died at once. Later schedules miss it, and it is not fixed.
- A checkpoint at 16 TiB writes about 290 MB under the store's lock, which may stall a slow disk past the detector. Reflinked copies count as allocated.
- A black hole on storage page links gets its takeover only after 19 silences, and none if the standby misses any part.
- A switch without a majority may block its own replacement by missing a part that joined and died. One that cannot receive a link's descriptors may have a healthy blade declared dead.
- The switch keeps no descriptors back from ports. A processor's host that drops large packets, and a stuck pipeline thread, are not detected. An unreachable processor blade rejoins and dies over and over.
- Resets of packets over 1,400 bytes from the active switch gave `EIO` after 30 s under `healthy`, once. A lane that gets stuck after its link closed may never be declared dead if it holds a last copy.
- A refused `remove` of a live standby still bars it from joining. After an outer mount is replaced, a `--map` task in the inner one fails `getcwd`, and a `mount --rbind` of it loses its inner mounts.
- `the_example_of_three_services_loses_exactly_its_domains` passed its 120 s once, in a debug build beside other builds and tests. Its last digest takes 11 s in release builds from before and after the latest fixes.
- A blade that dies while no switch runs stays live for its class's whole `silence`, and may be given new regions.
- While one processor blade is paused, about one `run --detach` in three fails, though another is live.
- A service of another rack whose working folder lies in a tombstone fails at once, and does not wait. A `--map` task collects dead mounts and loop devices.
- A killed `fw-guard` is not replaced. The shell's `suspend` keeps the terminal, and Ctrl-Z does not stop `run -- setsid -w`. `run` cannot start if `timer_create` fails.
- Without a majority, the page shows no outage for the active switch. A service that named no class comes back in the new `default`.

## Checks that a second reader found weaker

[Older ones](checks-that-had-been-loosened.md) have their own entry.

- `a_new_volume_never_shows_one_that_the_controller_has_forgotten` seldom reaches its refusal, since ids seldom repeat. A unit test does.
- `check_damaged` accepts a store that refuses to open, and the room for sparse copies in the disk's `files.rs` rose from 8 to 14 MiB.
- `access-7` accepts `ENODEV`, and `clients-4` lost its `mmap` case. `access-8` waits up to 5 s, and its `mmap` case is `access-8b`.
- `folders::a_move_that_the_controller_has_forgotten_…` does not assert `holds_data` for volumes. Ten knock-outs went with their mechanisms, and the whole set has not been run.
- A new wait for dead blades was cut from 5 s to 2 s after it failed a scenario, which was left as it was.
- The simulator's oracle lets a timed-out write take effect at any later time, and so missed record-3.
- The test of a sharer that is killed while threads read was cut from 60 rounds to 20 before it landed, after one unexplained run of 130 s. A rare stall is not ruled out.
- The changes to the systemd units have not run under systemd. Several new unit tests of the disk and of mounts were not run without their fixes.
