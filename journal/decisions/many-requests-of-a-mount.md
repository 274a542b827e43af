# Many requests of a mount

**The problem.** A mount read as fast 32 deep as one deep. The targets, as shares of the host's file system with both copies on it, are 0.7 for those reads, 0.35 for `fsync` by 16 writers,
and 0.45 for bulk writes. **All three are still missed.**

The commit "Try ways to keep many of a mount's requests in flight" has the variants, behind environment variables. These are three runs each of `testing/bench/bench-mounts.py` on 32 idle cores under Linux 6.18.

| A second | Bulk writes, MiB | Reads, one deep | Reads, 32 deep | Writes, 32 deep | `fsync`, one | `fsync`, 16 |
| --- | --- | --- | --- | --- | --- | --- |
| The host | 1,200 to 1,450 | 12 to 16 k | 64 to 105 k | 60 to 132 k | 5.1 to 7.2 k | 16 to 18 k |
| Before | 171 to 302 | 3.4 to 4.2 k | 5.3 to 5.9 k | 8.1 to 9.4 k | 476 to 510 | 3.0 to 3.4 k |
| Direct I/O in the loop device, which makes it asynchronous | 451 to 494 | 8.1 to 8.7 k | 38 to 42 k | 23 to 25 k | 399 to 435 | 4.2 to 4.3 k |
| And 16 threads, none polling | 415 to 436 | 6.0 to 6.6 k | 49 to 53 k | 34 to 37 k | 341 to 377 | 3.4 to 3.6 k |
| And 32 | 378 to 415 | 5.6 to 6.4 k | 54 to 55 k | 35 to 38 k | 372 to 420 | 3.2 to 3.8 k |

## Two wrong readings

**Those reads were too good.** An earlier job had left most pages in the blades' cache, while the host's side used direct I/O. With that cache dropped, every variant gave 9 to 11 k reads 32 deep,
since a blade's lane waits for each page in turn. The benchmark now drops it.

**Asking the disk for a batch's pages at once seemed to gain nothing,** and we nearly removed it. strace showed that it never ran: a wrapper of storage lanes did not pass the batch on.
With it, cold reads went from 10 k to 40 k and 42 k a second, which is 0.35 and 0.29 of the host's. Those two runs are from 8 cores of a busy machine.

Cold reads need the depth, so a mount has 32 threads. Only its first four ports poll, so a lone request still gets one that does.

## Flushes

A flush takes two syncs in a row on each blade, of the pages and then of the seal. Sealing one batch while the next is synced changed nothing: 13.5 to 17.7 k flushed writes a second by 64 writers, against
13.8 to 17.8 k. We think that the one disk's rate of syncs is the limit, so it was removed.

An `fsync` on ext4 is two flushes, and so eight syncs of that disk, where the host's file system, which has no journal, takes one. A parity block in each batch could replace the seal's sync, but it repairs
only one damaged page where the seal detects any number. It was not built.

## A `stat` made each sync dearer

A trace of the disk's requests showed seven in a row for one flush, of about 100 µs each: the pages, one or two blocks of metadata, a cache flush, the seal, its inode, and another cache flush.
After each sync the store calls `stat`, to see that its files are still in place. Since Linux 6.13, a file whose times have been read gets a new time at its very next write, and ext4 without a journal
then writes the inode at `fdatasync`. The store now asks `statx` for the inode's number alone.

These are three alternating runs of `testing/bench/bench-volumes` on eight cores of a busy machine.

| | Flushed writes a second, 64 writers | One writer | Its flush's p50, µs | Bulk writes, MiB/s |
| --- | --- | --- | --- | --- |
| Before | 16,949 · 18,218 · 19,214 | 1,100 · 1,195 · 1,591 | 537 · 514 · 395 | 538 · 704 · 701 |
| **`statx` without times** | 17,690 · 23,704 · 21,830 | 1,501 · 1,516 · 1,303 | 358 · 354 · 395 | 632 · 693 · 565 |
| And a thread writes each full run | 22,163 · 19,584 · 21,740 | 1,547 · 1,823 · 475 | 379 · 313 · 367 | 605 · 601 · 472 |

The inode is still written whenever the kernel's coarse clock has moved on.

## Two more that lost

**Writing behind** ("Try writing a full run while the next one fills"). In a bulk write the eight cores were 70% idle, and each lane waited for the disk for half of its time. We took that for room
to overlap. But two copies at 650 MiB/s are already the 1,300 that this disk takes, so half of the host's rate is the roofline. A mount wrote 359 and 404 MiB/s with the thread, and 437 and 428 without.

**Reading from both mirrors** ("Try reading a volume from both mirrors, in stripes"), by stripes of 16 MiB. Cold reads 32 deep fell from 27.6 and 35.8 k a second to 21.9 and 23.9 k, while the host's fell
by a sixth. We did not find out why it gained nothing.

## What is left

| Row | Share of the host's | What takes the rest |
| --- | --- | --- |
| Reads, 32 deep | 0.26 to 0.35 | At 39 k a second, a read takes 107 µs of processor time: 34 in the pipeline and the lane, 11 in fio, and most of the rest in the loop device's workers and 32 FUSE threads. Even cached reads stop at 55 k. One thread with one deep port would avoid most of those wake-ups, and was not built. |
| `fsync`, 16 writers | 0.17 to 0.18 | ext4's commit is two flushes, and so 10 to 14 requests to the disk in a row, where the host's takes three. |
| Bulk writes | 0.36 to 0.38 | The roofline is about 0.5. |
