#!/usr/bin/python3
# id: steward-7
"""`up --racks 2` is interrupted, and the new rack serves. Before `up` is repeated, the operator changes one of a tenant's
limits.

The second `up` exits with 0, and the new rack never gets the tenant's storage quota. CONTROL=1 does not interrupt `up`.
"""

import signal

from harness import CONTROL, need, verdict
from regressions.operator.area import Cluster, wait

rack = Cluster()
rack.up("--processors", 1, "--memory", 0, "--storage", 2, "--pipelines", 1)
rack("tenant", "set", "builds", "--storage", "10MiB")
up = rack.spawn("up", "--detach", "--racks", 2)
if not CONTROL:
    need(wait(lambda: (rack.dir / "locks/r1-proc0").exists(), 30, 0.001), "up started nothing")
    up.send_signal(signal.SIGINT)
up.wait(100)
need(wait(lambda: rack.attempt("status").stdout.count(": healthy") == 2), "the new rack does not serve")
rack("tenant", "set", "builds", "--tasks", 5)
said = rack.show("up", "--detach", "--racks", 2)
made = rack.show("volume", "create", "large", "--size", "1GiB", "--tenant", "builds", "--rack", 1)
verdict(said.returncode == made.returncode == 0, f"1 GiB under a quota of 10 MiB: {made.stdout or made.stderr}".strip())
