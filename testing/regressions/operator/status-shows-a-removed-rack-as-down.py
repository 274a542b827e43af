#!/usr/bin/python3
# id: sixth-2
"""Every part of one rack is removed from a cluster on one host. `status` goes on listing that rack as not serving, while
`status --rack 1` says that there is no such rack. CONTROL=1 runs `down` and `up` first.
"""

from harness import CONTROL, need, verdict
from regressions.operator.area import Cluster, wait

rack = Cluster()
rack.up("--racks", 2, "--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 1)
need(wait(lambda: rack("status").count("healthy") == 2), "the racks did not serve")
switches = {it["role"]: it["name"] for it in rack.status()["parts"] if it["name"].startswith("r1-switch")}
for part in ("r1-proc0", "r1-mem0", "r1-mem1", switches["standby"]):
    rack("remove", part)
rack.kill(switches["active"])
rack("declare-dead", switches["active"]), rack("remove", switches["active"])
if CONTROL:
    rack("down"), rack.up()
need("there is no rack 1" in rack.attempt("status", "--rack", 1).stderr, "rack 1 is still described")
listed = [it["rack"] for it in rack.status()["racks"]]
verdict(listed != [0], f"`status` says {rack('status').splitlines()[: len(listed)]}")
