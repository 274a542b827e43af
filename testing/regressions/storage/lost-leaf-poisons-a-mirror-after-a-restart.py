#!/usr/bin/python3
# id: recover-1b
"""As recover-1, but the rack restarts before the mirror returns.

The mirror has the only good images of the leaf's 512 pages, and must keep them. CONTROL=1 does not restart the rack."""

import struct
from pathlib import Path

from harness import CONTROL, PAGE, SetUpFailed
from regressions.storage.area import check, fill, main_with_rack, page


def test(rack):
    rack.up(storage=3)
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
    data = Path(rack.folder("r0-disk0") / "pages").read_bytes()
    leaves = [at for at in rack.find("r0-disk0", first) if data[at + 8 : at + 12] == second]
    if not leaves:
        raise SetUpFailed("the leaf was not found")
    for at in leaves:
        rack.flip("r0-disk0", at + 1000)
    rack.up_again()
    rack.healthy("v")
    rack.kill("r0-disk1")
    disk = rack.open("v")
    fill(disk, 1000, 1)
    disk.flush()
    if not CONTROL:
        rack.fw("down")
        rack.start(*(name for name in rack.names() if name != "r0-disk1"))
    rack.start("r0-disk1")
    rack.wait(lambda: "r0-disk1" in rack.volume("v")["blades"], 10)
    rack.healthy("v")
    failed, wrong = check(rack.open("v"), 0, 1024)
    if wrong:
        raise SetUpFailed(f"{len(wrong)} pages are wrong, which is another bug")
    return bool(failed), f"{len(failed)} of 1024 flushed pages cannot be read"


main_with_rack(test)
