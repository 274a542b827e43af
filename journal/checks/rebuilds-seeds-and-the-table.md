# Rebuilds between blades, seeds, and the table of who reaches whom

A model tester that wrote none of the code found no lost write, stale page or needless death. Hosts were network namespaces on four crowded cores.

## Rebuilds

NBD clients wrote whole pages and parts of pages, discarded ranges, and compared each read with their own copy. After each rebuild its source was killed, and every page was read.
Of 89 rounds, 23 began with a killed blade, and 66 with a pause or a cut, which leaves a memory blade its seeds. Regions had 24 or 160 MiB, with and without `compress`.

| Crossed with | How |
| --- | --- |
| A takeover | The switch was killed or paused. Or it was paused with the blade on its host, and woke after that blade had rejoined. |
| The two blades | A firewall between them, short pauses of each, and a second death of the target |
| Others | A paused majority, a discard of half the region, `second_copy = "disk"`, and forking programs under `run`, with and without the gate |

The faults came at random times, and some struck after a small difference had already been copied.

On one host, a region whose source died before or during a seeded rebuild was `lost`, also across a cold start. It read as zeros after a `reset`.
A deleted region's seed went back to the host after 40 to 45 s: the blade keeps it for 30, and free frames wait for the rest.

## The table

21 faults of one host, in three layouts, lost no region and killed no part on another host. They were a small MTU, dropped SYNs, a cut one way and 30% loss, each for 10 s,
and pauses of 2 s, which were all deaths.

## Changed tests

| Test | Verdict |
| --- | --- |
| The simulated operator resets a lost region that comes back tainted | The test was wrong, since `untaint` accepts whatever copy is left. But it then reset every such region, so no checker read one whose copy was the latest. [That is mended](knock-outs-of-links-and-rebuilds.md#the-simulated-operator). |
| The links' packing | As strict, with its checks moved to `wire/src/packing.rs`. Spoilt bodies are now 6,760 changes of one page, where they were 5,000 random pages. |
| `quiet-tasks-share-their-hosts-links` | As strict. Its pages now compress. |
| Page links that stall under both switches | Stricter: it allowed one takeover, and now none. No other scenario of the detector changed. The knock-out `a-harmless-stall-causes-no-takeover` went with its code, and its scenario remains. |

## Not tried

Full hosts and quotas, containers, mounts, idle tasks, a second tenant, drains, three copies, bad pages on a disk, and a rack without a standby.
