# A second reading of moves and of a cold start's opening

A model that wrote none of it read the latest changes to moves, to the standby's trials and to a cold start's opening, with their tests.
It then crossed moves with faults in 48 ways on one host, with a program that checks its heap, its forks and an unsynced file on its volume.
The faults were a dead memory or storage blade, a takeover, a lost majority (also with `stop`, `down`, `restart` or a killed heir), a blade's restart, a full quota, a deleted volume and a second tenant.
They came at the dump, the restore, the heir's admission or its mount. No two copies ran, no page was wrong, and nothing hung.

| Found | Cause | Now |
| --- | --- | --- |
| A working folder that was swapped in the pause was taken for the old one. | Only files had an identity in the survey. | The service starts afresh, and `move` says so. |
| A majority that was lost as the source unmounted cost the memory. Any program with a `--volume` that ended then was failed. | The mount tried its close once. The earlier fix looked only at the heir. | The mount repeats it, as `run` does its own. |
| A drain or `restart` of the heir's blade cost the memory, in 3 of 6 aimed tries. | A drained blade admitted the heir, and refused its mount. | It admits the mount of a volume that is kept for an heir there. None of 6 fails. The suite tests only the controller's half. |
| A service with a file open on a `--volume` behind a symbolic link could never move. | The survey compared that path with resolved ones. | It resolves the path. |
| A temporary file refused 2 of 6 moves. | It was surveyed, and deleted before the trial. | Open, and in the manual. The service runs on. |
| After a cold start, `move` said that a service ran on whose program had been handed over. | The controller cannot know that yet. | Open, and in the known issues. |

**Read, and not run.**

- A rebuild's partial target is rightly not blank. No write is acknowledged in a term before its first record is synced, so a copy that is begun after such a write carries that term.
- No log of protocol 5 has a region on disk or a kept volume, so the new rules replay it as before.
- We suspected that a resent admission would expire as `Busy`, and end the insisting. It expires as a lack of a leader. Pauses of about 3 s, four in a row, kept the memory.

**Changed tests.** The simulated operator, the growing file, the JVM's move, the kept volume and the upgrades are as strict as before, or stricter. `doubt BA` only orders two equal copies.
The stalled move passed if `move` was refused, and the file that is open for a moment could wait for a busy disk's journal. Both are mended.
The benchmark of a takeover at the peak became one at 20,000 requests a second, which is a lighter test.
