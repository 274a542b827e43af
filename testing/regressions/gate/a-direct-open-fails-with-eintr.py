# id: gate-9 at 0ef09670
# expected to fail: A small process's `open` with `O_DIRECT` fails with `EINTR`, with no signal, on a FUSE file system that heeds interrupts.
"""A small process opens a file with O_DIRECT, on a FUSE file system that heeds interrupts. Under the gate that fails with EINTR,
though no signal was sent. With CONTROL=1 it leaves the flag out."""

from scene import mount_disk, play

play("errors.c", "open-directly", cap="64MiB", prepare=lambda rack: mount_disk(rack, "serve-slowly"))
