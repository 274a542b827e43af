#!/usr/bin/python3
# id: audit-5
"""A region stays on one copy for as long as other regions' moves take, though those with the fewest copies should go first.

Four regions of 24 MiB with a `rebuild_rate` of 1 MiB are being moved, and have all their copies. A blade of an empty region of the
default class then dies. That region gets its second copy only when a move ends, which for a full extent takes four and a half hours.
CONTROL=1 moves only three.
"""

import os
import signal
import subprocess
import time

from harness import CONTROL, FATEWIRE, main, until
from harness.disks import connect
from regressions.history.area import FaultyRack


def scene():
    with FaultyRack("--processors", 1, "--memory", 5, "--storage", 1, "--pipelines", 1) as rack:
        rack.spec('[class.slow]\nrebuild_rate = "1MiB"\n')
        names = [f"slow{n}" for n in range(3 if CONTROL else 4)]
        for name in names:
            rack("region", "create", name, "--size", "24MiB", "--fate", "slow", "--on", "r0-mem0,r0-mem1")
        for uri in rack.export(*names):
            connect(uri).pwrite(b"x" * (24 << 20), 0)
        rack("region", "create", "r", "--size", "1MiB", "--on", "r0-mem3,r0-mem4")
        blade = rack.part("r0-mem3")["pid"]
        for name in names:
            move = ["region", "move", name, "--from", "r0-mem0", "--to", "r0-mem2"]
            rack.launch(FATEWIRE, *move, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        until("the moves to begin", lambda: rack.status()["racks"][0]["rebuilding_groups"] == len(names))
        os.kill(blade, signal.SIGKILL)
        until("the blade's death", lambda: rack.part("r0-mem3")["state"] == "dead")
        began = time.monotonic()
        while (region := rack.region("r"))["state"] != "healthy" and time.monotonic() - began < 8:
            time.sleep(0.1)
        took = time.monotonic() - began
        return region["state"] != "healthy", f"after {took:.1f} s the region is {region['state']}, on {region['blades']}"


main(scene)
