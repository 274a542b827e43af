#!/usr/bin/python3
# id: lease-1
"""A memory blade runs out of descriptors under a class with a short `silence`, and its unmirrored region is lost.

A new region's page link waits in the blade's backlog, which the switch takes for a stuck data thread. The manual says
that a lack of descriptors never costs data. CONTROL=1 sets no limit.
"""

import resource
import time

from harness import CONTROL, main
from harness.disks import connect, timed
from regressions.history.area import FaultyRack, told


def scene():
    with FaultyRack("--memory", 2, "--pipelines", 3) as rack:
        rack.spec('[floor]\nsilence = "500ms"\n[class.brief]\nreplicas = 1\nsilence = "500ms"\n')
        rack("region", "create", "old", "--size", "1MiB", "--fate", "brief", "--on", "r0-mem0")
        old = connect(rack.export("old", "--name", "old", "--socket", rack.root / "old")[0])
        old.pwrite(b"kept" * 1024, 0)
        time.sleep(1)  # for the standby's links
        if not CONTROL:
            resource.prlimit(rack.part("r0-mem0")["pid"], resource.RLIMIT_NOFILE, (3, 3))
        for name in ("new", "newer", "newest"):
            rack("region", "create", name, "--size", "1MiB", "--fate", "brief", "--on", "r0-mem0")
        time.sleep(12)
        _, error = timed(lambda: old.pread(4096, 0))
        state = rack.region("old")["state"]
        return error is not None, f"the old region is {state}; its read: {error}; declared: {told(rack, 'declared')}"


main(scene)
