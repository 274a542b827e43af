#!/usr/bin/python3
# id: lease-9
"""A memory blade runs out of descriptors, and `status` calls a region `unavailable` whose reads succeed.

Only a region whose page link waits in the blade's backlog is out of reach, and `status` must still say so.
CONTROL=1 sets no limit.
"""

import resource
import time

from harness import CONTROL, main, until
from harness.disks import connect
from regressions.history.area import FaultyRack


def scene():
    with FaultyRack("--memory", 2, "--pipelines", 3) as rack:
        rack.spec('[floor]\nsilence = "500ms"\n[class.brief]\nreplicas = 1\nsilence = "500ms"\n')
        rack("region", "create", "old", "--size", "1MiB", "--fate", "brief", "--on", "r0-mem0")
        old = connect(rack.export("old", "--name", "old", "--socket", rack.root / "old")[0])
        old.pwrite(b"kept" * 1024, 0)
        time.sleep(1)  # for the standby's links
        names = ("new", "newer", "newest")
        if not CONTROL:
            resource.prlimit(rack.part("r0-mem0")["pid"], resource.RLIMIT_NOFILE, (3, 3))
        for name in names:
            rack("region", "create", name, "--size", "1MiB", "--fate", "brief", "--on", "r0-mem0")
        if not CONTROL:
            until("a suspect blade", lambda: rack.part("r0-mem0")["state"] == "suspect")
        state = rack.region("old")["state"]
        old.pread(4096, 0)
        waiting = [name for name in names if rack.region(name)["state"] == "unavailable"]
        wrong = state == "unavailable" or bool(waiting) == bool(CONTROL)
        return wrong, f"the old region serves, and is called {state}; of the new ones, {waiting} are unavailable"


main(scene)
