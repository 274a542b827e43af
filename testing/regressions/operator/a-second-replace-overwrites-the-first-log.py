#!/usr/bin/python3
# id: ops-11
"""A second `controller replace` overwrites the log that the first one set aside. CONTROL=1 replaces only once."""

from harness import CONTROL, verdict
from regressions.operator.area import Cluster

rack = Cluster()
rack.up("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1)
rack("controller", "replace", "ctl2")
(aside,) = rack.dir.rglob("raft.replaced")
first = aside.read_bytes()
for _ in range(0 if CONTROL else 2):
    rack("controller", "replace", "ctl2")
kept = {path.name: path.read_bytes() for path in aside.parent.glob("raft.replaced*")}
verdict(first not in kept.values() or len(kept) != (1 if CONTROL else 3), f"the logs set aside are {sorted(kept)}")
