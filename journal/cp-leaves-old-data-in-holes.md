# `cp` of a sparse image leaves old data in the holes

Id: clients-9, which is open. A model tester found it, and a model looked for a fix.

**How it shows.** `cp` of a sparse image onto a mapped volume succeeds, and the holes keep the volume's old data.

**Cause.** The file says that it is regular, so `cp` relies on `O_TRUNC` to leave zeros. A trace shows that its only other calls are `write`
and `lseek`.

**Why there is no fix.** The manual promises that `O_TRUNC` does nothing, so a program may make exactly those calls to change two places and keep what lies
between. Zeroing at `O_TRUNC`, or zeroing what is skipped, would destroy that program's data, and `echo x > file` would wipe a volume.
Refusing a write after a gap would break it. A FUSE file cannot say that it is a block device.

The manual says to use `dd` or `cp --sparse=never`.
