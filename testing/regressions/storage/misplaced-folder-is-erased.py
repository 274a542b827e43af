#!/usr/bin/python3
# id: storage-9
"""A blade that starts on another blade's folder erases it, even if that is a volume's last copy.

After `down`, the four disks are mounted in the reverse order. `up` succeeds, and `status` advises putting the folders
back. By then every copy has been erased, so putting them back does not help. CONTROL=1 leaves the order alone."""

import os
import time

from harness import CONTROL, say
from regressions.storage.area import check, fill, main_with_rack


def test(rack):
    rack.up(storage=4)
    rack.fw("volume", "create", "v", "--size", "16MiB", "--on", "r0-disk0,r0-disk1")
    disk = rack.open("v")
    fill(disk, 0, 1024)
    disk.flush()

    def reverse():
        rack.fw("down")
        for one, other in [] if CONTROL else [("r0-disk0", "r0-disk3"), ("r0-disk1", "r0-disk2")]:
            os.rename(rack.folder(one), rack.path("aside"))
            os.rename(rack.folder(other), rack.folder(one))
            os.rename(rack.path("aside"), rack.folder(other))
        rack.up_again(check=False)
        time.sleep(3)
        say(rack.volume("v")["state"], rack.volume("v")["cause"])

    reverse()
    reverse()
    if not rack.wait(lambda: rack.volume("v")["state"] == "healthy", 15):
        return True, f"with every folder back in its place, the volume is {rack.volume('v')['state']} for good"
    failed, wrong = check(rack.open("v"), 0, 1024)
    return bool(failed or wrong), f"unreadable: {len(failed)}; wrong: {len(wrong)}"


main_with_rack(test)
