# A resized volume does not mount on a full disk (a-resized-volume-does-not-mount-on-a-full-disk)

Found by a model tester. It is open.

**How it showed.** A volume on a full disk could be mounted and read. After `volume resize`, every mount was refused until there was room.

**Cause.** The mount fails at any error of the device during a growth, also at a refusal for lack of room before the file system has changed.

**Test.** `testing/regressions/storage/a-resized-volume-does-not-mount-on-a-full-disk.py`.
