# An old growth's log was replayed over later files

Id: mounts-6 at 0ef09670. A model tester found it, and a model fixed it.

**How it showed.** A mount died while it grew its file system. A file was stored through `--map`, and the next mount corrupted it.

**Cause.** The log was replayed without a check that the file system was as the growth had found it.

**Fix.** The header has a digest of the superblock. If that has changed, the log is dropped and the growth starts afresh, unless `e2fsck -fn` finds damage, which refuses the mount.
A first fix only dropped the header. A tester showed that it mounted a half-replayed file system, and that the leftovers prevented every later growth.

**Left.** The room after the file system is cleared, even if something else has stored raw data there since.

**Tests.** The script, and `growth::tests`.
