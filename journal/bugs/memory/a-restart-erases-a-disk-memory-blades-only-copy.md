# A restart erases a disk-memory blade's only copy (a-restart-erases-a-disk-memory-blades-only-copy)

Found by a model tester. It is open.

**How it showed.** A DRAM blade crashed while the disk of its mirror failed reads. `restart` of that mirror exited with 0, and all 256 pages were lost, even when the disk was sound again by then. `drain` refuses in that state.

**Cause.** `restart` reads only the remaining copies that are on disks, and a rebuilt DRAM copy can lack pages too. It also excuses pages that no copy can read, as if every disk kept its pages across a restart.

**Test.** `testing/regressions/disk/a-restart-erases-a-disk-memory-blades-only-copy.py`.
