#!/usr/bin/python3
# id: admin-7
"""`down --help` offers `--rack N`, "the rack to act on", and `restart --all --rack N` obeys it.

`down --rack 1` stops rack 0 as well, and exits with 0. Rack 0's tasks end, and its regions are lost.
It holds if the command is refused, or leaves rack 0 alone. CONTROL=1 runs `restart --all --rack 1` instead.
"""

from harness import CONTROL, verdict
from regressions.operator.area import Cluster

c = Cluster()
c.up("--racks", 2, "--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 2)
c("region", "create", "r", "--size", "1MiB", "--rack", 0)
c.fill("r", "written")
c.show(*(["restart", "--all"] if CONTROL else ["down"]), "--rack", 1)
stopped = sorted({"r0-proc0", "r0-mem0", "r0-mem1"} - set(c.pids()))
c.up()
verdict(stopped, f"{stopped or 'no blades'} of rack 0 stopped, and its region reads {c.reads('r')}")
