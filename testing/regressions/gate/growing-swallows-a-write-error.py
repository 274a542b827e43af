# id: gate-2 at 0ef09670
"""A program writes to a full FUSE file system that caches writes, allocates memory, and closes the file. Natively `close` gives ENOSPC.
Under `run` it must not succeed, or the program takes lost data for stored. With CONTROL=1 it allocates before it opens the file."""

from scene import mount_disk, play

CAUSE = "a write to one of its open files has failed"

play("errors.c", "grow-before-close", prepare=lambda rack: mount_disk(rack, "serve-full"), may_end_for=CAUSE)
