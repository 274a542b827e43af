# expected to fail: If a cached write to FUSE or NFS fails, and its process gets its evictor before it closes the file, the task is ended with that cause. Natively `close` gives the error.
"""The scene of gate-2, which must go on as it does natively. With CONTROL=1 the program allocates before it opens the file."""

from scene import mount_disk, play

play("errors.c", "grow-before-close", prepare=lambda rack: mount_disk(rack, "serve-full"))
