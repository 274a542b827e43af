# Moved snapshots filled a disk (ops-13)

**Found** by a model tester. `restart` wrote 14 snapshots out in full, until a running service's write failed.

**Cause.** A new copy grew until the disk was full.

**Fix.** It is given up once an eighth of the disk is left, or 1 GiB. A writable volume's mirror that returns is exempt, or two equal disks that are nearly full could never be mirrored again.

**Cost.** A new blade takes that much less. A moved snapshot still shares no page.

**Test.** The script, with a restart and with a crash.
