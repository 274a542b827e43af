# A resized volume does not mount on a full disk (a-resized-volume-does-not-mount-on-a-full-disk)

Found by a model tester.

**How it showed.** A volume on a full disk could be mounted and read. After `volume resize`, every mount was refused until there was room.

**Cause.** The mount failed at any error of the device during a growth, also at a refusal for lack of room before the file system has changed.

**Fix.** The growth erases what it has written, and the mount goes on at the old size and says why. A disk that fills only while the log is replayed still refuses the mount until it has room.

**Test.** `testing/regressions/storage/a-resized-volume-does-not-mount-on-a-full-disk.py`.
