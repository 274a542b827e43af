# id: gate-3 at 0ef09670
"""A small process makes a synchronous `pwrite` at an offset of 64 TiB, and its sync fails with EIO. Under the gate the call is made
again, and the program is told that it succeeded. With CONTROL=1 the offset is 63 TiB. MODE=flush-while-growing tries ordinary calls."""

from harness import MODE
from scene import mount_disk, play

play("errors.c", MODE or "write-far", cap="64MiB", prepare=lambda rack: mount_disk(rack, "serve"))
