# id: gate-3 at 0ef09670
# expected to fail: A small process's `O_DSYNC` `pwrite` at 64 TiB or beyond fails with `EIO`. It is made again, and succeeds. A rare call.
"""A small process makes a synchronous `pwrite` at an offset of 64 TiB, and its sync fails with EIO. Under the gate the call is made
again, and the program is told that it succeeded. With CONTROL=1 the offset is 63 TiB. MODE=flush-while-growing tries ordinary calls."""

from harness import MODE
from scene import mount_disk, play

play("errors.c", MODE or "write-far", cap="64MiB", prepare=lambda rack: mount_disk(rack, "serve"))
