#!/usr/bin/python3
# id: upkeep-5
"""`down` in a shell that has a tenant's credentials stops the parts that another tenant's task on another host needs.

CONTROL=1 leaves the variable out."""

import os

from harness import CONTROL, own_network, verdict
from regressions.operator.area import ROOT, Hosts

own_network()
hosts = Hosts({"a": "switches = 2, processors = 1, memory = 2", "b": "processors = 1"}, {"a": "ctl0"})
a, b = hosts["a"], hosts["b"]
hosts.up()
a("credentials", "--tenant", "alice", "--out", ROOT / "alice.key")
b("run", "--detach", "--local", "16MiB", "--", "sleep", 999)
credentials = {} if CONTROL else {"FATEWIRE_CREDENTIALS": str(ROOT / "alice.key")}
done, left = a.show("down", env={**os.environ, **credentials}), a.pids()
# The task can end in time only with its rack.
hosts.up("a")
verdict("ctl0" not in left, f"`down` exited with {done.returncode} and left {sorted(left)}, while a task ran on b")
