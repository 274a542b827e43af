#!/usr/bin/python3
# id: ops-5
"""A controller replica is killed and started, a few times. Each time `status` may say that the network is at fault.

CONTROL=1 kills nothing.
"""

import time

from harness import CONTROL, need, verdict
from regressions.operator.area import Cluster, wait

c = Cluster()
c.up("--processors", 1, "--memory", 0, "--storage", 0, "--pipelines", 1)
for _ in range(5):
    need(c.healthy(), "the rack is not healthy")
    name = next(it["name"] for it in c.status()["parts"] if it["role"] == "follower")
    if not CONTROL:
        c.kill(name)
        time.sleep(1)
        c("start", "--no-wait", name)
    cause = wait(lambda name=name: "so the network" in (it := c.named("parts", name)["cause"] or "") and it, 1, 0.01)
    if cause:
        verdict(True, f"{name}: {cause}")
verdict(False, "the network was never blamed")
