# A copy goes once the rest has been read

## The problem

A disk can take every write and fail every read, and a read error can pass. `drain`, `restart`, balancing and the move off a slow disk all gave up a copy on the strength of a count.

## The options

| Option | Why not, or why |
| --- | --- |
| Scrub in each command | Balancing and `drain --no-wait` have no command, and the scrub would come before the copy that matters exists. |
| Finish the move, and keep the old copy as a former member | Its pages cannot be read meanwhile, and a page that is lost for good moves the volume back and forth for ever. |
| Go on if the page failed its checksum, and wait only for I/O errors | A second rule, which trusts a disk that has just answered wrongly. |
| The switch reads the target back before it reports a rebuild that replaces a present member | Chosen. Every move ends there, and the controller is unchanged. |

Only the target is read. One whole copy is enough, and the leaving blade is often the slow one. A target in DRAM is not read, and neither is one that replaces a dead copy, since its source stays.
A `restart` that cannot drain has no target, so it scrubs the other copies on disks, and leaves out its own blade, which may hang.
It first refused for a page that its own blade could not read either. `restart-forgets-the-kept-copy` showed that to be needless.

Two of the simulator's first 1,600 seeds then held a move for ever, on one kept copy that lacked a page, while a second had it. So such a move now gives way to another live blade with a
kept copy. If two have kept copies and neither has the page, they take turns until it is overwritten.

A tester then found two holes. A restart of a disk-memory blade skipped its mirror in DRAM, which lacks pages if it was built during a read error, so that is read too. And `restart` waited for
a held move, and took its retries for progress. It now ignores such a move, and retries are not counted.

## What it costs

A move between disks reads its data a second time. A restart without a drain reads all mirrors on disks. A page that no copy will ever read holds its extent's move, and one of the pipeline's four
places for moves, until it is overwritten, trimmed or deleted.

Three runs of each for a volume with 256 MiB, on a busy machine with a quick virtual disk, so the noise is as large as the effect. A slow disk pays one more pass at its own speed.

| Seconds | Before | After |
| --- | --- | --- |
| `drain` | 0.93 to 1.85 | 1.22 to 1.37 |
| `restart` that cannot drain | 1.18 to 1.32 | 1.29 to 1.44 |

The list of such pages is only in the active switch, so a takeover forgets it until the next read or scrub. A held move starts again, and finds them itself.
