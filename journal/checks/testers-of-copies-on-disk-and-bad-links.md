# Testers of copies on disk and of bad links

A model tester that wrote neither feature read both, crossed them with other faults, and checked clients' records against the promises.
It ran c9eb3544, built with assertions, on four cores of an overloaded machine. Hosts were network namespaces.

## Found

Both came from reading the code or from its author's doubts. The random faults found nothing.

| Fault | Cause | Now |
| --- | --- | --- |
| A `region move` lost 8 pages for good, though a live copy had them. The disk's copy had rotted, and the DRAM blade paused for half a second. With three copies, a rebuild took 128 bad pages from one disk that the other could read. | A region's copier dates from when no page in memory could be corrupt, and asked one source. The new copy then replaced the good one. | It asks every member first, and repairs the source. `scenarios::disk_memory` fails without that. |
| A volume gave `EIO` while both of its hosts flapped. Before blades were held out, its longest wait in the same scene was 2 s. | Both blades were held out, although the volume had no other copy. | A blade is not held out while a volume has no live copy without it. The same scene then waited at most 1.7 s. |

A region whose page is corrupt on every copy is still called `healthy`. That is in the known issues.

## The records

Second copies were on disks in all of these.

| Run | Faults | Operations |
| --- | --- | --- |
| `chaos`, seed 11, on one host | 36 kills, 11 pauses, 14 slow or cut links, 4 old or empty folders, a blackout | 1,200,927 |
| `hosts-chaos.py --disk-memory`, seed 5 | 33 faults of hosts, 8 of them series of cuts | 999,994 |
| `chaos --no-faults`, twice | 518 directions of connections were held for 0.5 to 4 s and then delivered late, without their resets. In the second run, 82 of 235 were reset meanwhile. | 364,338 |
| `audit.py --disk-memory`, seed 3: `storm`, `rebuilds`, `crowds`, `resets` | Kills, pauses, drains and moves, with second faults in rebuilds | 56,981 |

The second run with held connections had the copier's fix, and the others did not.

| Promise | Verdict | Remark |
| --- | --- | --- |
| 1. Writes survive | Kept in the records, and broken by the move above | Fixed |
| 2. Flushes survive | Kept | Through crashes only. No unsynced write was dropped. |
| 3. Reads are linearizable | Kept | No late connection applied a write twice or out of order. |
| 4. Prompt notice, no late acknowledgement | Kept | Only the first run times notices. Its longest took 27 ms. |
| 5. The dead are fenced | Kept | |
| 6. A minority refuses | Kept | By one check, which says little |
| 7. The domain is exact | Kept | No blade died of a held connection, or of cuts of up to 0.7 s. A switch whose own host is cut for 0.3 s is replaced. |
| 8. Programs see their own memory | Kept | A program whose last copy had rotted ended with 123. |
| 9. Old disks catch up | Kept | By four checks |
| 10. Service resumes | Kept in the records | The flapping volume resumed, but only after errors. |

## Crossed without a find

- **Copies on disk:** rot and then the DRAM blade's death, which gave errors and never zeros, also after packing, a partial write, a second rebuild and a takeover; two takeovers in a rebuild from disk under
  unaligned writes and trims; a frozen ext4 and a full one; three power cuts of hosts; `drain`, `remove`, `restart --all` and `down`; a folder of 5d746d2a; wrong blades in `--on`.
- **Links:** flaps under 40 exports, during a processor blade's restarts and during takeovers; a takeover while blades are held out; 80 ms of delay on two hosts; the loss of 2 to 10% of packets.

## Changed tests

- Three scripts in `history` now drop probes as well as one connection. They assert what they did, and would otherwise no longer hold anything up.
- The scenario of a crowd whose requests do not get through was replaced. Nothing now shows that 256 tasks with no pages flowing outlast a cut of 6 s, since the design no longer counts tasks.
- The simulator's audit of copies skips corrupt pages. Only reads would notice a page that was made corrupt wrongly.
- The test of a lost express link searches differently, and asserts the same.

## Not tried

Raft's pieces were only read. So was the room that running programs keep, beyond repeats of its own scripts. Nothing was run with XFS, a disk that fails writes, containers, mounts,
the pool, a full quota, full links or thousands of ports.
