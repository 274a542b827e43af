# A rebuild from a slow disk loses its regions

Found by a model tester. It is open.

**How it shows.** On an idle rack with 8 or 16 pipelines, a DRAM blade crashes. Its mirror is a disk-memory blade whose sound disk does 100 reads
a second. 20 s later that blade is declared dead for its silence, and every region that was being rebuilt is lost.

**Cause.** By reading. Each pipeline asks for four chunks of 64 pages at once, all lanes share the disk, and a lane
[answers only once it has read them all](deep-reads-lose-a-region-whose-copy-is-on-disk.md).

**Test.** `testing/regressions/memory/a-rebuild-from-a-slow-disk-loses-its-regions.py`, which is expected to fail.
