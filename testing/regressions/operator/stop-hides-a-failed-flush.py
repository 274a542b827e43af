#!/usr/bin/python3
# id: operator-12
# variants: MODE=down
"""`stop` (or with MODE=down, `down`) exits with 0 though the export's last flush failed, and its acknowledged write is then lost.

The volume's blades are paused during the stop, and then killed. CONTROL=1 pauses them only after the stop.
"""

import os
import signal

from harness import CONTROL, verdict
from regressions.operator.area import Cluster, page

c, blades = Cluster(), ("r0-disk0", "r0-disk1")
c.up("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2)
c("volume", "create", "v", "--size", "16MiB"), c.fill("v", "old", 1)
handle, task = c.open("v")
handle.pwrite(page("new", 0), 0)
down = os.environ.get("MODE") == "down"
if not CONTROL:
    c.kill(*blades) if down else [c.signal(signal.SIGSTOP, blade) for blade in blades]
done = c.show("down") if down else c.show("stop", task)
c.kill(*blades), c.up(), c.healthy()
print("the export's exit status:", c.named("tasks", task)["exit_status"])
got = c.reads("v", 1)
verdict(
    done.returncode == 0 and got != {"new": 1}, f"the command exited with {done.returncode}, and the page reads {got}"
)
