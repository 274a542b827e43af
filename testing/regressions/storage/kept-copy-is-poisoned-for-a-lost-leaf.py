#!/usr/bin/python3
# id: copies-7
"""One flipped bit in an index leaf, and a mirror that is away for 6 s, cost 2 MiB. The mirror has missed no write.

r0-disk1 is away, so the volume is rebuilt on r0-disk2, with the leaf's pages as corrupt. r0-disk1 is kept for those
pages, but it returns as a former member. Its copy then counts as old, and they are overwritten with "corrupt".

CONTROL=1 lets r0-disk1 return at once."""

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
    if not CONTROL and not rack.wait(lambda: sorted(rack.volume("v")["blades"]) == ["r0-disk0", "r0-disk2"]):
        raise SetUpFailed("the copy was not rebuilt")
    rack.start("r0-disk1")
    rack.wait(lambda: "r0-disk1" in rack.volume("v")["blades"], 10)
    rack.healthy("v")
    failed, wrong = check(rack.open("v"), 0, 1024)
    return bool(failed or wrong), f"{len(failed)} of 1024 flushed pages cannot be read, and {len(wrong)} are wrong"


main_with_rack(test)
