# Open bugs and suspicions that have no test

The README lists the open bugs that have a script. These have none. Model testers and the models that made the fixes found them, most by reading.
Each fix's own entry has the smaller gaps that it leaves.

## Known

| Id | What happens | State |
| --- | --- | --- |
| K7 | A direct read on NFS can be lost, if its descriptor gets `O_DIRECT` outside the task or comes from an unseen mount | Needs NFS, so only `scripts/guest` could show it |
| K15 | Recovery of five replicas is safe only by a one-second limit on a campaign's votes | The model shows that the limit is needed. Untried: a candidate confirms its votes in a second round. |
| K18 | `every_scene_plays_as_it_would_natively` once failed now and then | Not reproduced in 127 shuffled scenes. It may have been pager-1. |
| K20, K31, K38 | Programs stood still for minutes on an overloaded host, and for seconds behind a silent blade | Not tried |
| K28 | A processor dies as a partition heals, or when it loses one core for a second | Not tried |
| K35, K36 | Notices miss 50 ms if the leader or the switch dies too. Two late acknowledgements were put down to clock error. | Not tried |
| K37 | Taint spreads too far after a reset | Did not show in three set-ups |
| K40, K42 | `status` blames the wrong thing for a slow volume, and the manual disagrees with itself in places | Not tried |

## Suspected loss or wrong answer

- If the last flush is damaged on every mirror at a power cut, it is undone. Sealing every flush would close that, and double its syncs.
- If a rebuild's source has lost an index leaf, and the returning blade missed a write, those 2 MiB are marked corrupt on both.
- After a forced recovery that forgot moves, a stale copy can pass for current if the blade that lacks its copy has restarted. Such a recovery can also forget that a switch moved.
- With the standby drained, a switch whose page links are a black hole still gets both copies declared dead.
- A standby with a smaller `round_trip` that never had a renewal waits too little before it serves. `remove` of a live, drained standby is not guarded.
- A flipped bit in the byte with which redb selects its current commit may roll a lone replica back. A replica's own join has no expiry.
- A service that an earlier release stored may start before its mount. A service waits for another rack's mount, but does not fail with it.
- Two nested mounts that are started by hand at the same moment can hide one another.
- A program that only inherits a descriptor on a mount does not depend on it. A mount that is killed with its guard and its processor keeps answering.
- `recvmmsg` can still take a socket's error, and `sendfile` and `splice` report a reset in place of their count.
- A killed thread's exit stop can be lost, so whatever relies on that stop needs checking.
- On some kernels, a loop device may take a short write from FUSE for success.
- Moving or deleting a running blade's files by hand goes unnoticed. `restart` does not look at a blade's last sync.
- Under systemd, exports stop before the programs that save to them, and the service does not wait for its folder's file system.

## Suspected hang or needless failure

- A checkpoint at 16 TiB writes about 250 MB under the store's lock, which may stall a slow disk past the detector. Reflinked copies count as allocated.
- A stall of 6 s of both storage mirrors' data threads gets the healthy active switch replaced, in three runs of three. A switch without a majority may block its own replacement by missing a part that joined and died.
- `fill_holes` can take all the room of a disk that the controller's log shares. After 2^32 ids, a replica with an older snapshot would be refused as another cluster's.
- The switch keeps no descriptors back from ports. A processor's host that drops large packets, and a stuck pipeline thread, are not detected.
- New `ports` on every replica's host cut commands off from a running cluster. After `remove` of a switch, `up` does not add it again.
- `restart` judges a rebuild's progress by a rounded total, and may give up on one of over 1 TiB.
- A restarting mount needs its caller's `TMPDIR`. A service with `--memory-on` cannot restart while a named blade is dead.
- `restart --all` and at once `down` left dead mounts in place, once. `volume mount NAME . --fate service` fails.
- A lone replica with a damaged log is told to use `controller replace`, which refuses. `run` cannot start if `timer_create` fails.

## Checks that a second reader found weaker

- The simulator's observer lets a dead processor's task count as a writer of any lost region after any failover, which is more than the switch assumes.
- `controller-3` stops at the refusal of the new switch, and no longer reaches its check for stale reads.
- `tracer-6` accepts that no core is dumped. In `blocked.c`, `recvmmsg` gets its data only after its signals.
- `access-14` could not be made to show its bug on f6873d2 again, and the scene `reused_send` of `tracer-2` has not been seen to fail.
- The simulator's rule `shorter` is looser too, and the old rule that a join asks twice, which old logs replay, has no direct test.
- The model of recovery lost a step that the real leader never takes, with which it finds a loss. Nobody else has checked that.
- The test of a sharer that is killed while threads read was cut from 60 rounds to 20 before it landed, after one unexplained run of 130 s. A rare stall is not ruled out.
