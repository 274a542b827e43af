# id: gate-2 at 0ef09670
# expected to fail: A program writes to a FUSE file, the write fails later, and the program grows. Its `close` succeeds, though the data was never stored.
"""A program writes to a full FUSE file system that caches writes, allocates memory, and closes the file. Natively `close` gives ENOSPC.
Under `run` it succeeds, so the program takes lost data for stored. With CONTROL=1 it allocates before it opens the file."""

from scene import mount_disk, play

play("errors.c", "grow-before-close", prepare=lambda rack: mount_disk(rack, "serve-full"))
