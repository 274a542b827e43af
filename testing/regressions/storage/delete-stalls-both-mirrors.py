#!/usr/bin/python3
# id: storage-12
# timing: it looks for a stall of the blades
"""Deleting a large volume keeps a data thread of both mirrors busy until both are declared dead.

The blades free every extent in one event, with a checkpoint (three syncs) for each. The volume here is empty, with 8 TiB
in 512 extents, and a sync takes 0 to 40 ms, as on a spinning disk (REAL=1 uses the machine's own disk instead). Another
volume is read meanwhile. CONTROL=1 deletes a volume of 16 GiB."""

import os
import time

from harness import CONTROL, say
from regressions.storage.area import check, fill, main_with_rack

DISKS, REAL = ["r0-disk0", "r0-disk1"], os.environ.get("REAL") == "1"


def test(rack):
    rack.up("--blade-size", "10TiB", storage=2, disks=None if REAL else rack.fault_disk)
    rack.fw("volume", "create", "small", "--size", "16MiB")
    rack.fw("volume", "create", "big", "--size", "16GiB" if CONTROL else "8TiB")
    disk, big = rack.open("small"), rack.open("big")
    fill(disk, 0, 16)
    disk.flush(), big.flush(), big.shutdown()
    rack.fw("stop", rack.last_export)
    rack.healthy("big")
    for part in [] if REAL else DISKS:
        rack.tell(part, "delay 40000")
    epochs = [rack.part(part)["epoch"] for part in DISKS]
    rack.fw("volume", "delete", "big")
    longest, errors, end = 0, 0, time.time() + 10
    while time.time() < end:
        began = time.time()
        errors += len(check(disk, 0, 1)[0])
        longest = max(longest, time.time() - began)
        time.sleep(0.05)
    time.sleep(1)
    died = [
        part
        for part, epoch in zip(DISKS, epochs)
        if rack.part(part)["epoch"] != epoch or rack.part(part)["state"] == "dead"
    ]
    say(rack.fw("events").stdout[-700:])
    return bool(
        died or errors
    ), f"blades declared dead: {died}; the other volume's longest read took {longest:.1f} s; {errors} failed"


main_with_rack(test)
