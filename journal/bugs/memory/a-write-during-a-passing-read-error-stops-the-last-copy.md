# A write during a passing read error stops the last copy (a-write-during-a-passing-read-error-stops-the-last-copy)

Found by a model tester. It is open.

**How it showed.** A DRAM blade crashed while the disk of its disk-memory mirror failed reads. One page was overwritten, the mirror stopped, and 255 of 256 pages were lost. Without that write, and in 0.7.0, all came back with the disk.

**Cause.** The written page is repaired on the disk, and `read_back` stops the blade if it cannot read a repair for a second. It does not know that the blade has the only copy of other pages.

**Test.** `testing/regressions/disk/a-write-during-a-passing-read-error-stops-the-last-copy.py`.
