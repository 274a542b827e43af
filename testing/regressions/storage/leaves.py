"""The start of the scripts in which a blade loses a leaf of its index."""

import struct

from harness import PAGE, SetUpFailed
from regressions.storage.area import fill, page


def lose_a_leaf(rack):
    """Makes a mirrored volume `v` with 1,024 flushed pages. r0-disk0 then loses the leaf of the first 512."""
    rack.fw("volume", "create", "v", "--size", "16MiB", "--on", "r0-disk0,r0-disk1")
    disk = rack.open("v")
    fill(disk, 0, 1024)
    disk.flush()
    disk.shutdown()
    rack.fw("down")
    rack.up_again()  # a start stores the index
    rack.healthy("v")
    rack.fw("down")
    first, second = (struct.pack("<I", rack.find("r0-disk0", page(n))[0] // PAGE) for n in (0, 1))
    data = (rack.folder("r0-disk0") / "pages").read_bytes()
    leaves = [at for at in rack.find("r0-disk0", first) if data[at + 8 : at + 12] == second]
    if not leaves:
        raise SetUpFailed("the leaf was not found")
    for at in leaves:
        rack.flip("r0-disk0", at + 1000)
    rack.up_again()
    rack.healthy("v")
