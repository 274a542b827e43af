# Copies between blades, and pages packed once

Neither is built. This entry has what prototypes showed, and the plan. Their figures are medians of three to seven runs on six cores, with hosts as network namespaces.

## Two small fixes came first

| Change | Gain in the prototype |
| --- | --- |
| The emulator's wrapper says which addresses are on other hosts, so a rebuild no longer copies in small batches | 0.25 to 0.39 GiB/s, where the cores bind |
| A region's extents on one pipeline are all read from one blade, which then stays awake | A miss of 128 µs fell to 101 |

Neither has been timed again as it landed. One very busy region now loads its blades less evenly, and a region with several pipelines still spreads its reads.

## From blade to blade

Every page of a rebuild crosses the switch's link twice. On links of 1 Gbit/s, direct copies from four sources gave 0.31 GiB/s against 0.09, and 0.54 with packing. The prototype never met a takeover.

1. The switch's copier keeps its window and its locks, and names the target in each export. It holds a chunk's writes until the *target* confirms, since the import no longer shares a link with them.
2. The source dials the target with a ticket from the switch, so no blade claims a switch's epoch.
3. A chunk names its attempt, and the target takes it only while it is partial and in that attempt. Any opening ends the attempt, which fences paused sources and old switches.
4. A chunk carries its holes and its corrupt pages, and the target checks its room as it does now. A target with a window must collect that first.
5. If the source cannot reach the target, the copy goes through the switch. The emulator must delay and cut the new links too.
6. The simulator kills and pauses the source, the target and the switch at each step, and each of these rules gets a knock-out, before this becomes the default.

## Packed once

The port packs and seals a page, and nothing opens it until it returns. One switch core then carried 185,000 mixed pages a second against 109,000.

1. A class must ask for it, since lengths leak. It replaces `compress_links`.
2. A bad tag fails one page, as a corrupt one on a disk does now, and closes no link.
3. Blades and windows must open a page for a partial write, and scrubs compare the sealed bytes.
4. A short host's accounts use the packed length, and a disk-memory blade needs slots smaller than a page to gain anything.
