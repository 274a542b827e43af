#!/usr/bin/python3
# id: controller-16
"""`ports` changes while the cluster runs. After `up`, no command reaches the replicas, which listen on the old ones.

CONTROL=1 runs `down` first.
"""

from harness import CONTROL, need, own_network, verdict
from regressions.operator.area import Solo

own_network()
c = Solo()
c.describe()
c(*c.up_argv)
need(c.healthy(), "the rack is not healthy")
c.file.write_text(c.file.read_text() + "\nports = '7600-7699'\n")
CONTROL and c("down")
said = c.show(*c.up_argv, "--wait", "10s")
need(not said.returncode or "topology.toml" not in said.stderr, "the topology was not understood")
verdict(c.show("region", "create", "r", "--size", "1MiB").returncode, f"`up` exited with {said.returncode}")
