# id: gate-9 at 0ef09670
"""A small process opens a file with O_DIRECT, on a FUSE file system that heeds interrupts. Under the gate that fails with EINTR,
though no signal was sent. With CONTROL=1 it leaves the flag out."""

from scene import mount_disk, play

play("errors.c", "open-directly", cap="64MiB", prepare=lambda rack: mount_disk(rack, "serve-slowly"))
