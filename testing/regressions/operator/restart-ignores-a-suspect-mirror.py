#!/usr/bin/python3
# id: tools-5
# timing: it must see a state that lasts half a second
"""Two memory blades. One has hung, and `status` shows it as `suspect`. `restart` of the other goes ahead, and the region is lost.

CONTROL=1 waits until the hung blade is declared dead, and `restart` then refuses.
"""

import signal
import time

from harness import CONTROL, need, verdict
from regressions.operator.area import Cluster, wait

c = Cluster()
c.up("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 2)
c("region", "create", "r", "--size", "1MiB"), c.fill("r", "mine")
c.signal(signal.SIGSTOP, "r0-mem1")
state = "dead" if CONTROL else "suspect"
need(wait(lambda: c.named("parts", "r0-mem1")["state"] == state, 5, 0.02), f"r0-mem1 is not {state}")
child = c.spawn("restart", "r0-mem0")
time.sleep(2)
c.kill("r0-mem1")
c("start", "r0-mem1")
print("restart:", child.wait(100), child.stdout.read().strip())
got = c.reads("r")
verdict(got != {"mine": 256}, f"the region is {c.named('regions', 'r')['state']}, and holds {got}")
