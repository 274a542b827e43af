#!/usr/bin/python3
# id: storage-K13
"""Known bug K13. While the blades start, their disk (on one host they share one) fails every read after the first two.
Each blade takes its store for empty and writes a checkpoint of that. When the disk reads again, the volume is gone.
CONTROL=1 fails the first two reads too, so the blades refuse to start and nothing is lost."""

import time

from harness import CONTROL
from regressions.storage.area import check, fill, main_with_rack

DISKS = ["r0-disk0", "r0-disk1"]


def test(rack):
    rack.up(storage=2, disks=rack.fault_disk)
    rack.fw("volume", "create", "v", "--size", "16MiB")
    disk = rack.open("v")
    fill(disk, 0, 1024)
    disk.flush()
    for reads in (0 if CONTROL else 2, -1):
        rack.fw("down")
        for part in DISKS:
            rack.tell(part, f"reads {reads}")
        rack.up_again(check=False)
        time.sleep(1)
    if not rack.wait(lambda: rack.volume("v")["state"] == "healthy", 15):
        return True, f"the disks work again, and the volume is {rack.volume('v')['state']} for good"
    failed, wrong = check(rack.open("v"), 0, 1024)
    return bool(failed or wrong), f"unreadable: {len(failed)}; wrong: {len(wrong)}"


main_with_rack(test)
