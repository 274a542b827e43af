#!/usr/bin/python3
# id: audit-4
"""After `down`, a volume with both of its copies back waits for a blade that has never held it, though that was given up.

Volume `v` has the default class, and lies on r0-disk0 and r0-disk1. r0-disk2 holds only a volume whose class has a `silence`
of 2 min. After `down`, every part but r0-disk2 is started. `v` stays `unavailable` for those two minutes, and `status`
says that its current copy may be gone, and advises deleting it.
CONTROL=1 gives the other volume the default timeouts.
"""

import os
import time

from harness import CONTROL, main, until
from harness.disks import connect
from regressions.history.area import FaultyRack


def scene():
    with FaultyRack("--processors", 1, "--memory", 2, "--storage", 3, "--pipelines", 1) as rack:
        rack.spec('[class.patient]\nsilence = "2m"\nlast_copy_grace = "2m"\nreplicas = 1\n')
        rack("volume", "create", "v", "--size", "1MiB", "--on", "r0-disk0,r0-disk1")
        fate = "unmirrored" if CONTROL else "patient"
        rack("volume", "create", "other", "--size", "1MiB", "--fate", fate, "--on", "r0-disk2")
        client = connect(rack.export("v")[0])
        client.pwrite(b"data" * 1024, 0)
        client.flush()
        client.shutdown()
        names = [part["name"] for part in rack.status()["parts"] if part["name"] != "r0-disk2"]
        rack("down")
        rack("start", *names)
        until("every started part to rejoin", lambda: all(rack.part(name)["epoch"] > 1 for name in names))
        until("the roll call", lambda: "waits for r0-disk2;" in (rack.region("v")["cause"] or ""))
        rack("controller", "proceed")
        deadline = time.monotonic() + float(os.environ.get("WAIT", "10"))
        while (volume := rack.region("v"))["state"] != "healthy" and time.monotonic() < deadline:
            time.sleep(0.1)
        return volume["state"] != "healthy", f"the volume is {volume['state']}: {volume['cause']}"


main(scene)
