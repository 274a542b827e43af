#!/usr/bin/python3
# id: tools-22
"""The standby switch cannot reach a processor, which harms nobody. `drain` of the active switch goes ahead.

The processor is declared dead, and its task fails. CONTROL=1 has the cut, and no drain.
"""

import time

from harness import CONTROL, need, on_exit, verdict
from regressions.operator.area import ROOT, Cluster

c = Cluster()
c.up("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 1)
c("region", "create", "r", "--size", "1MiB"), c.fill("r", "mine")
handle, task = c.open("r")
(ROOT / "faults").write_text("0s cut standby and r0-proc0 for 10s")
active = next(it["name"] for it in c.status()["parts"] if it["role"] == "active")
cut = c.spawn("inject", ROOT / "faults")
on_exit(cut.kill)
time.sleep(3)
print(c("status").splitlines()[0])
CONTROL or c.show("drain", active)
need(cut.wait(30) == 0, "inject")
time.sleep(1)
found = c.named("tasks", task)
verdict(
    found["state"] != "running",
    f"the task is {found['state']} ({found['cause']}), and the region is {c.named('regions', 'r')['state']}",
)
