#!/usr/bin/python3
# id: tools-7
"""`up --detach` adds two memory blades, which join and take a region. It goes on waiting for a slow storage blade, and gets Ctrl-C.

It then stops both new blades without a drain, and the mirrored region is lost. The storage blade is slow because a backup holds
its `pages` with flock(1). CONTROL=1 lets `up` time out in place of the Ctrl-C.
"""

import fcntl
import os
import signal
import time

from harness import CONTROL, need, verdict
from regressions.operator.area import Cluster, wait

c = Cluster()
c.up("--processors", 1, "--memory", 2, "--storage", 3, "--pipelines", 1)
c("region", "create", "old", "--size", "400GiB")
c.kill("r0-disk2")
pages = os.fdopen(os.open(c.dir / "parts/r0-disk2/pages", os.O_RDONLY))
fcntl.flock(pages, fcntl.LOCK_EX)
child = c.spawn("up", "--detach", "--memory", 4, "--wait", "8s")
need(
    wait(
        lambda: (
            (c.named("parts", "r0-mem2") or {}).get("state")
            == (c.named("parts", "r0-mem3") or {}).get("state")
            == "live"
        ),
        5,
    ),
    "no new blades",
)
c.show("region", "create", "r", "--size", "1MiB"), c.fill("r", "mine")
need(child.poll() is None, "up has returned")
if not CONTROL:
    child.send_signal(signal.SIGINT)
print("up:", child.wait(60), child.stdout.read().strip().splitlines()[-1])
time.sleep(1)
got = c.reads("r")
verdict(got != {"mine": 256}, f"the region is {c.named('regions', 'r')['state']}, and holds {got}")
