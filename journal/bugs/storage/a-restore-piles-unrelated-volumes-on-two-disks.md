# A restore piles unrelated volumes on two disks (a-restore-piles-unrelated-volumes-on-two-disks)

Found by a model tester.

**How it showed.** Four volumes on four disks that were 56% full shared only 4 MiB of written zeros. Their backup did not restore into a new cluster of the same shape, since two disks filled. 0.7.0 restored it.

**Cause.** `Kin::nearest` begins a volume as a clone of any other that has one of its chunks, and a clone stays on its source's blades. The restore makes a new volume only if the clone is refused, and not if its disks fill later.

**Fix.** A base must be a namesake, or have half of the volume's chunks. If filling the clone fails, it is deleted and a new volume is filled.

**Test.** `testing/regressions/backups/a-restore-piles-unrelated-volumes-on-two-disks.py`.
