#!/usr/bin/python3
# id: recover-1
# variants: WRITTEN=5
"""Both copies of an index leaf are damaged on one blade, while its mirror is away and misses a write to another page.

The mirror has the only good images of the leaf's 512 pages, and must keep them, but not that of a page which was written.
CONTROL=1 writes nothing while the mirror is away."""

import os
import struct
from pathlib import Path

from harness import CONTROL, PAGE, SetUpFailed
from regressions.storage.area import check, fill, main_with_rack, page

WRITTEN = int(os.environ.get("WRITTEN", "1000"))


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
    if not CONTROL:
        disk = rack.open("v")
        fill(disk, WRITTEN, 1, 1)
        disk.flush()
    rack.start("r0-disk1")
    rack.wait(lambda: "r0-disk1" in rack.volume("v")["blades"], 10)
    rack.healthy("v")
    disk = rack.open("v")
    failed, other = check(disk, 0, 1024)
    is_wrong = bool(other) if CONTROL else set(other) - {WRITTEN} or any(check(disk, WRITTEN, 1, 1))
    return bool(failed or is_wrong), f"{len(failed)} of 1024 flushed pages cannot be read; any wrong: {bool(is_wrong)}"


main_with_rack(test)
