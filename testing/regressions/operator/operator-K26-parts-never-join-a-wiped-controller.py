#!/usr/bin/python3
# expected to fail: parts that kept running never join a controller whose logs were all wiped
"""Every controller replica starts again on an empty disk. The other parts keep running, and stay `joining` for ever.

CONTROL=1 keeps the logs.
"""

from oplib import *

c, REPLICAS = Cluster(), ["ctl0", "ctl1", "ctl2"]


def absent():
    """The state of each part that is not live, or None if `status` has no answer."""
    done = c.run("status", "--json", timeout=10)
    if done.stdout:
        return {part["name"]: part["state"] for part in json.loads(done.stdout)["parts"] if part["state"] != "live"}


c.up("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2)
c.kill(*REPLICAS)
for name in [] if CONTROL else REPLICAS:
    shutil.rmtree(c.dir / "parts" / name)
c("start", *REPLICAS, "--no-wait")
joined = until(lambda: absent() == {}, 15, 0.5)
verdict(not joined, "every part is live" if joined else f"15 s after the controller started: {absent()}")
