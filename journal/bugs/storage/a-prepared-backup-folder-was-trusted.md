# A prepared folder was trusted (backup-7)

**Found** by a model, testing 0ef09670. Another user read the chunks, and root deleted its own files behind a link.

**Cause.** No owner, mode or link was checked.

**Fix.** The inner folders must be the caller's and no links. Chunks have mode 0600 and are reached through the descriptor that was checked. Only files
with a chunk's or a draft's name are removed.

**Cost.** A copy that another user owns needs `chown` first.

**Tests.** The script, in both modes.
