#!/usr/bin/python3
"""One page of an index leaf is written while the mirror is away. Then both of the leaf's blocks are damaged.

The mirror has the only good images of the other 511 pages, and must supply them. Its image of the page that was written is
stale, and must not be served. CONTROL=1 damages nothing."""

import struct

from harness import CONTROL, PAGE, SetUpFailed
from regressions.storage.area import check, fill, main_with_rack, page

WRITTEN = 5


def test(rack):
    rack.up()
    rack.fw("volume", "create", "v", "--size", "16MiB")
    disk = rack.open("v")
    fill(disk, 0, 1024)
    disk.flush()
    rack.kill("r0-disk1")
    fill(disk, WRITTEN, 1, 1)
    disk.flush()
    disk.shutdown()
    rack.fw("down")
    rack.start(*(name for name in rack.names() if name != "r0-disk1"))  # a start stores the index
    rack.fw("down")
    first, second = (struct.pack("<I", rack.find("r0-disk0", page(n))[0] // PAGE) for n in (0, 1))
    data = (rack.folder("r0-disk0") / "pages").read_bytes()
    leaves = [at for at in rack.find("r0-disk0", first) if data[at + 8 : at + 12] == second]
    if not leaves:
        raise SetUpFailed("the leaf was not found")
    for at in [] if CONTROL else leaves:
        rack.flip("r0-disk0", at + 1000)
    rack.up_again()
    rack.wait(lambda: "r0-disk1" in rack.volume("v")["blades"])
    rack.healthy("v")
    disk = rack.open("v")
    failed, other = (set(pages) - {WRITTEN} for pages in check(disk, 0, 1024))
    is_wrong = bool(other or check(disk, WRITTEN, 1, 1)[1])
    return bool(failed or is_wrong), f"{len(failed)} of the mirror's good pages cannot be read; any wrong: {is_wrong}"


main_with_rack(test)
