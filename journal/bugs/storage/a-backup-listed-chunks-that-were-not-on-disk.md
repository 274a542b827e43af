# A backup listed chunks that were not on disk (backup-9)

**Found** by a model, testing 0ef09670. After a disk had refused writes, the repeat wrote nothing, succeeded and removed the earlier chunks.

**Cause.** A chunk in the page cache passed for one on disk, and FUSE ignores `syncfs`.

**Fix.** A chunk is written under another name, synced, and then renamed.

**Cost.** One `fsync` for each new chunk.

**Tests.** The script, in both modes.
