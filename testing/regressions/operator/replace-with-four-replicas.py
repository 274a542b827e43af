#!/usr/bin/python3
# id: tools-13
"""Four controller replicas, of which one is dead. `controller replace` of the leader is not refused, and the majority never comes back.

CONTROL=1 has five replicas.
"""

import time

from harness import CONTROL, verdict
from regressions.operator.area import Cluster

c = Cluster()
if c.attempt(
    "up",
    "--detach",
    "--processors",
    1,
    "--memory",
    2,
    "--storage",
    0,
    "--pipelines",
    1,
    "--controllers",
    5 if CONTROL else 4,
).returncode:
    verdict(False, "up refused this number of replicas")
time.sleep(3)
role = lambda role: next(it["name"] for it in c.status()["parts"] if it["role"] == role and it["state"] == "live")
c.kill(role("follower"))
time.sleep(6)
c("region", "create", "before", "--size", "1MiB")
c.show("controller", "replace", role("leader"), timeout=20)
after = c.show("region", "create", "after", "--size", "1MiB")
verdict(after.returncode, "the majority is gone" if after.returncode else "there is a majority")
