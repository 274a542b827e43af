# A second copy on disk

**The problem.** With a quarter local, two copies of data that does not compress take 1.75 times the DRAM of running natively. A trial of real services saved only 6%.

| Option | DRAM over native, by arithmetic | Why it lost or won |
| --- | --- | --- |
| Two copies in DRAM | 1.75 | |
| Erasure coding, 4+1 | 1.19 | It ties each page to five blades, and rebuilds from four times the bytes. |
| A storage blade as the mirror | 1.00 | A group is durable or not as a whole, and that is tested in 25 places. |
| **A memory blade whose store is a disk** | 1.00 | It starts empty like any other, so no protocol changes. |

## The store

A prototype ran on the volumes' store, and on a flat file without checksums. With half of the requests writes, two DRAM copies served 106,000 a second, the volumes' store 82,000, and the flat file 109,000.
The journal and the checkpoints buy nothing for a blade that forgets everything when it restarts, and they add to the wear. So this one is a swap file.

- The index keeps each page's nonce and tag in memory, 28 bytes with its slot. A tag on the disk would save 16, and would need a second block or blocks of an odd size. A nonce that is never reused also exposes a lost write.
- Overwrites go in place, so they need no room, and a full disk never refuses one.
- Writes go through the kernel's cache. A page that is only there is as safe as one in a DRAM blade, and an error of the writeback stops the blade.
- Preallocating room does nothing on a file system that copies on write. So a page that the disk refuses stays in memory, within a bound, while the switch learns of the shortage.

## Tiers

Each tier has its own ring, budget and reserve, and a region has a fixed number of copies in each. Letting DRAM stand in for a missing disk would restore the second copy sooner,
but with memory that no budget has counted, and it would need a move back. A region records its tiers when it is made, so a class can change while it is in use.

## A corrupt page in memory

A rebuild from a disk can bring a page that has failed its tag, and a DRAM blade stopped at that. A set of such pages beside the table would not do, since a switch on the same host reads the table itself.
The page is stored as one packed byte from which nothing unpacks. The switch then falls back to the link, and an overwrite or a discard clears it with no code of its own.

A partial write to a corrupt page leaves it corrupt. The other copy has the write, and a repair takes it from there.

## Figures

These are two runs of `testing/bench/bench-disk-memory.py --mib 512`, on four cores of an overloaded machine with a virtual disk, in a build with assertions and little optimisation. Only the DRAM means much.

| | Both in DRAM | Second on disk |
| --- | --- | --- |
| DRAM over native, with a quarter local: just after a pass · at rest | 2.25 · 2.24 | 1.26 · 1.10 |
| Thousands of operations a second, half of them writes | 647 and 705 | 283 and 275 |
| A rebuild after the DRAM blade's death, GiB/s | 0.27 and 0.66 | 0.22 and 0.26 |

The DRAM is from the second run. The first summed the blades' mapped pages, which missed most of their memory at rest. Both columns exceed the arithmetic, probably because fetched pages keep their remote copies for a while.
The goal of 1.05 is so not shown yet.

A later profile, on four cores and ext4, had 456,000 and 476,000 operations a second against 1,464,000 and 1,239,000. Without a disk the switch writes through windows, and no blade runs at all.
The disk blade spent 51% in one `pwrite` for each page, of which 8% was the file's lock, 19% in writing the cache back and dropping it, and 7% in the cipher. So a file for each lane would gain little.
One write for a batch needs neighbouring slots, which means a log and a cleaner, since an overwrite now keeps its slot. We did not build that: the blade already takes 0.9 GB of pages a second, which is about what one disk sustains.
