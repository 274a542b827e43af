"""Every `close` of a FUSE file fails, so its program has lost no error to a new evictor, and goes on.
With CONTROL=1 it allocates before it opens the file."""

from scene import mount_disk, play

play("errors.c", "grow-before-close", prepare=lambda rack: mount_disk(rack, "serve-unflushable"))
