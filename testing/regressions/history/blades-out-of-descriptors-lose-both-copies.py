#!/usr/bin/python3
# id: verdict-3
"""The memory blades run out of descriptors while they serve a mirrored region, and that region is lost.

A new region's page link waits in each blade's backlog, which the switch takes for a stuck data thread. It hands over,
the successor gets no link at all, and both blades are declared dead. The manual says that a lack of descriptors never
costs data. CONTROL=1 sets no limit.
"""


import os
import resource
import time

from harness import CONTROL, main
from harness.disks import connect, timed
from regressions.history.area import FaultyRack, told


def scene():
    with FaultyRack("--memory", 2, "--pipelines", 3) as rack:
        rack("region", "create", "old", "--size", "1MiB")
        old = connect(rack.export("old", "--name", "old", "--socket", rack.root / "old")[0])
        old.pwrite(b"kept" * 1024, 0)
        time.sleep(1)  # for the standby's links
        for name in () if CONTROL else ("r0-mem0", "r0-mem1"):
            pid = rack.part(name)["pid"]
            used = {int(number) for number in os.listdir(f"/proc/{pid}/fd")}
            limit = min(set(range(len(used) + 1)) - used)
            resource.prlimit(pid, resource.RLIMIT_NOFILE, (limit, limit))
        rack("region", "create", "new", "--size", "1MiB")
        new = connect(rack.export("new", "--name", "new", "--socket", rack.root / "new")[0])
        write = timed(lambda: new.pwrite(b"next" * 1024, 0))
        state = rack.region("old")["state"]
        return state == "lost", f"the old region is {state}; the write: {write}; declared: {told(rack, 'declared')}"


main(scene)
