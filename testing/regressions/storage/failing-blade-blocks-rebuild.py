#!/usr/bin/python3
# id: storage-14
"""A blade that restarts but always fails during its catch-up keeps the volume from ever being rebuilt elsewhere.

r0-disk1's disk has a large area that cannot be written. The blade exits there, and `up --respawn` (as under systemd)
starts it again. Each return makes it the rebuild's target again, and each death starts the 5 s wait again. The healthy,
empty r0-disk2 is never used. CONTROL=1 has no `--respawn`."""

import subprocess
import time

from harness import CONTROL, FATEWIRE
from regressions.storage.area import FIRST_SLOT, fill, main_with_rack


def test(rack):
    rack.up(storage=3, disks=rack.fault_disk)
    if not CONTROL:
        rack.fw("down")
        rack.helpers.append(
            subprocess.Popen(
                [FATEWIRE, "up", "--respawn"], env=rack.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
            )
        )
        rack.wait(lambda: all(part["state"] == "live" for part in rack.status()["parts"]))
        time.sleep(1)
    rack.fw("volume", "create", "v", "--size", "64MiB", "--on", "r0-disk0,r0-disk1")
    disk = rack.open("v")
    rack.tell("r0-disk1", f"wall {FIRST_SLOT + 4000}")
    fill(disk, 0, 8192)
    disk.flush()
    whole = lambda: (it := rack.volume("v"))["state"] == "healthy" and "r0-disk2" in it["blades"]
    rebuilt = rack.wait(whole, 60, 0.5)
    return not rebuilt, (
        f"the volume is {rack.volume('v')['state']} on {rack.volume('v')['blades']}, and r0-disk1 is at epoch "
        f"{rack.part('r0-disk1')['epoch']}" + ("" if rebuilt else ", after 60 s")
    )


main_with_rack(test)
