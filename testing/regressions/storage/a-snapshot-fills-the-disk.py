#!/usr/bin/python3
"""A volume with a snapshot is overwritten until the disk is full. Writes must then fail with ENOSPC, the blade must live, and
deleting the snapshot must make room again.
"""

import nbd
from harness import PAGE
from regressions.storage.area import check, fill, main_with_rack

PAGES = 30000


def overwrite(handle, version):
    try:
        fill(handle, 0, PAGES, version)
    except nbd.Error as error:
        return error.errno
    return None


def test(rack):
    rack.up(storage=1, disks=lambda part: rack.own_disk(part, 256))
    rack.fw("volume", "create", "v", "--size", PAGES * PAGE, "--fate", "unmirrored")
    handle, blade = rack.open("v"), rack.pid("r0-disk0")
    fill(handle, 0, PAGES, 1)
    rack.fw("volume", "snapshot", "v@one")
    errors = [overwrite(handle, 2) for _ in range(2)]
    refusal = rack.fw("volume", "snapshot", "v@two", check=False).stderr
    bad = check(rack.open("v@one"), 0, 2000, 1)
    rack.fw("stop", rack.last_export)
    rack.fw("volume", "delete", "v@one")
    rack.fw("volume", "delete", "v@two", check=False)
    has_room = rack.wait(lambda: overwrite(handle, 3) is None)
    lives = rack.pid("r0-disk0") == blade
    return errors != ["ENOSPC"] * 2 or any(bad) or not (has_room and lives), f"{errors=}, {refusal=}, {has_room=}, {lives=}"


main_with_rack(test)
