# A clean `fsync` crossed the rack

`database-survives-its-host` failed in two full runs, after 8.9 and 7.7 s of its 5. Nothing was lost. PostgreSQL spent 3.9 and 3.7 s syncing its files, and the test's cgroup showed 5 s of waiting for a disk.

## Two wrong guesses

Both took that for the host's disk. The first blamed the other tests, and marked this one `alone`. The second blamed what the test before it had left to write or delete.

But the host's disk saw only 154 flushes during a whole recovery, which took 12 ms together, and a storage blade with nothing to sync does not touch its disk. The wait was for the **loop device**, which the kernel counts as a disk.

## The cause

After a crash PostgreSQL calls `fsync` on each of its thousand files in turn. All are clean, but ext4 sends a flush for each: 1,001 for 1,000 files, by the loop device's counters.
Each went through the loop worker, FUSE, the switch and both blades, and back. So the recovery was a chain of about ten thousand wake-ups, and took as long as the machine made those.

## The change

A mount passes a flush on only if a change has finished since the last good one began (`Strict`, in `crates/access/files/src/image.rs`). The first always goes through, since an earlier mount may have left writes unflushed.
Exports and mapped files are unchanged, because others can write the same volume.

| The sync of the files, s, in alternating runs | Runs | Median |
| --- | --- | --- |
| Before | 0.91, 1.48, 2.61, 2.23, 2.51, 2.02, 1.48 | 2.02 |
| After | 0.94, 1.14, 1.72, 1.33, 1.40, 1.95, 2.29 | 1.40 |

These are of a debug build on four cores, at load averages of 80 to 150, so the ranges overlap. On one host, where the hops are cheaper, 1,000 clean syncs showed no gain beyond the noise.
The hops through the loop device and FUSE remain, so the test can still fail on a machine whose wake-ups are slow enough. Its limit and workload are unchanged.
