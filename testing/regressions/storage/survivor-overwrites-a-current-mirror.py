#!/usr/bin/python3
# id: copies-1
"""One flipped bit in one blade's index costs 2 MiB of flushed pages, although the mirror has missed no write.

r0-disk1 is stopped for 7 s, in which nothing is written. The rack goes down, and comes up with both blades. One bit has
flipped in an index leaf of r0-disk0. That blade has begun a term alone, so it wins, and r0-disk1 is rebuilt from it.

CONTROL=1 leaves r0-disk1 running until `down`. The pages are then answered from the mirror."""

import signal
import struct
import time

from harness import CONTROL, PAGE, SetUpFailed
from regressions.storage.area import check, fill, main_with_rack, page


def flip_leaf(rack, part):
    """Flips a bit in each block that lists the slots of pages 0 and 1 as a leaf does."""
    first, second = (struct.pack("<I", rack.find(part, page(n))[0] // PAGE) for n in (0, 1))
    data = (rack.folder(part) / "pages").read_bytes()
    leaves = [at for at in rack.find(part, first) if data[at + 8 : at + 12] == second]
    if not leaves:
        raise SetUpFailed("the leaf was not found")
    for at in leaves:
        rack.flip(part, at + 1000)


def test(rack):
    rack.up(storage=2)
    rack.fw("volume", "create", "v", "--size", "16MiB")
    disk = rack.open("v")
    fill(disk, 0, 1024)
    disk.flush()
    disk.shutdown()
    rack.fw("down")
    rack.up_again()  # a start stores the index
    rack.healthy("v")
    if not CONTROL:
        rack.kill("r0-disk1", sig=signal.SIGTERM)
    time.sleep(7)
    rack.fw("down")
    flip_leaf(rack, "r0-disk0")
    rack.up_again()
    rack.healthy("v")
    failed, wrong = check(rack.open("v"), 0, 1024)
    return bool(failed or wrong), (
        f"{len(failed)} of 1024 flushed pages cannot be read, {len(wrong)} are wrong; "
        f"the volume is {rack.volume('v')['state']}"
    )


main_with_rack(test)
