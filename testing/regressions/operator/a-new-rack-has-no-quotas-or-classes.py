#!/usr/bin/python3
# id: operator-15
"""A rack that `up --racks` adds has none of the quotas, and not the specification, that were set for every rack.

CONTROL=1 adds the rack before they are set.
"""

from harness import CONTROL, verdict
from regressions.operator.area import ROOT, Cluster

c = Cluster()
c.up("--processors", 1, "--memory", 3, "--storage", 3, "--pipelines", 2, "--racks", 2 if CONTROL else 1)
(ROOT / "spec.toml").write_text('version = 1\ndefault = "three"\n[class.three]\nreplicas = 3\n')
c("fate", "apply", ROOT / "spec.toml"), c("tenant", "set", "alice", "--storage", "10MiB")
print(c.up("--racks", 2))
over = c.show("volume", "create", "big", "--size", "1GiB", "--tenant", "alice", "--rack", 1)
c.show("volume", "create", "v", "--size", "1GiB", "--rack", 1)
copies = len(c.named("volumes", "v")["blades"])
verdict(
    over.returncode == 0 or copies != 3,
    f"in the new rack, 1 GiB under a quota of 10 MiB exited with {over.returncode}, and a volume of the default class has {copies} of 3 copies",
)
