# A dead mount answered `ls`, `stat` and `readlink`

Ids: access-8, and access-8b, which is open. A model tester found it, and a model fixed the first part.

**How it showed.** A mount was killed, and its volume was changed elsewhere. The old path still gave the old listing, sizes and links.

**Cause.** An ext4 that has been shut down does not check that on those paths, and its journal pins the blocks in the cache.

**Fix.** Whoever shuts it down replaces it, at each of its paths, with a tombstone: a 2 MiB ext4 without a journal, shut down, with an empty device and nothing cached.
Every lookup there gives `EIO`. Mounts inside it are moved over. A dead FUSE mount would not do, since it gives `ENOTCONN` and fails even a `stat` of the folder.

**Cost.** One `mkfs.ext4` in memory at each failure, during which the old answers go on. The folder's device number changes at the failure, and again at the next mount.

**Test.** `access-8`. Its case for `mmap` moved to `access-8b`. Five `connect` scripts tell a new mount by its disk's sequence number and a `sync`, and `tools-18` takes `EIO` for "not back yet".

## Open: access-8b

Pages that a program outside `run` has mapped, and folders that it has open, stay in the old file system. `MADV_PAGEOUT` and then `POSIX_FADV_DONTNEED` left a page that two processes had
mapped. A direct write or a truncation would drop it, but ext4 refuses those once it is shut down. Only killing those programs is left, as the rack does with those under `run`.
