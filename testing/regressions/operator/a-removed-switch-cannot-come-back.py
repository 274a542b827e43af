#!/usr/bin/python3
# id: admin-8
"""On one host, a switch is removed. `undrain` says that it is back in use, and `up` succeeds.

The rack still has one switch, and no command gives it a second. A rack that is added later gets only one too, and is
`healthy`. CONTROL=1 only drains the switch.
"""

from harness import CONTROL, need, verdict
from regressions.operator.area import Cluster

c = Cluster()
c.up("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 2)
need(c.healthy(), "the rack is not healthy")
c("drain" if CONTROL else "remove", "r0-switch1")
c.show("undrain", "r0-switch1")
c.up("--racks", 2)
switches = [part["rack"] for part in c.status()["parts"] if part["kind"] == "switch"]
counts = [switches.count(rack) for rack in (0, 1)]
verdict(counts != [2, 2], f"the racks have {counts} switches")
