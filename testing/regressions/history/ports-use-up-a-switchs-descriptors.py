#!/usr/bin/python3
# id: lease-10
"""Tasks' ports use up the switches' descriptors. The active one then answers no operator, and accepts no part's link.

The limit is lowered so that a few tasks reach it. CONTROL=1 sets the same limit, and starts none of those tasks.
"""

import os
import resource
import time

import nbd
from harness import CONTROL, main
from harness.disks import connect
from regressions.history.area import FaultyRack, told

SPARE = 24


def scene():
    with FaultyRack("--processors", 2, "--memory", 2, "--storage", 1, "--pipelines", 1) as rack:
        rack("region", "create", "r", "--size", "1MiB")
        connect(rack.export("r", "--socket", rack.root / "r")[0]).pwrite(b"kept" * 1024, 0)
        time.sleep(1)  # for the standby's links
        for role in ("active", "standby"):
            pid = rack.part(role)["pid"]
            limit = len(os.listdir(f"/proc/{pid}/fd")) + SPARE
            resource.prlimit(pid, resource.RLIMIT_NOFILE, (limit, limit))
        clients = []
        for number in range(0 if CONTROL else 2 * SPARE):
            clients.append(connect(rack.export("r", "--name", f"t{number}", "--socket", rack.root / f"t{number}")[0]))
            clients[-1].aio_pread(nbd.Buffer(4096), 0)
        time.sleep(3)
        status = rack.attempt("status").stdout.partition("\n")[0]
        return "healthy" not in status, f"{status}; declared: {told(rack, 'declared')}"


main(scene)
