#!/usr/bin/python3
# id: ops-1
# variants: MODE=none
"""Two of three controller replicas have crashed, and a mount on host c serves on. `down` on a takes its only switch.

What the mount had cached is then lost. `down` must refuse until it has run on c.
With MODE=none every replica has crashed. CONTROL=1 kills none.
"""

import os

from harness import CONTROL, MODE, need, own_mounts, own_network, verdict
from regressions.operator.area import ROOT, Hosts

own_mounts()
own_network()
share = "memory = 1, storage = 1"
hosts = Hosts(
    {"a": f"switches = 2, {share}", "b": share, "c": "processors = 1"}, {"a": "ctl0", "b": "ctl1", "c": "ctl2"}
)
hosts.up()
a, c, data = hosts["a"], hosts["c"], ROOT / "data"
need(c.healthy(), "the rack is not healthy")
c("volume", "create", "data", "--size", "64MiB"), c("volume", "mount", "data", data)
(data / "cached").write_text("written before the first down")
if not CONTROL:
    hosts["b"].kill("ctl1"), c.kill("ctl2")
    MODE and a.kill("ctl0")

first = a.show("down")
if first.returncode == 0:
    c.kill_all()
    verdict(True, "`down` stopped the switches under a mount on c")
need("tasks on c" in first.stderr, "`down` failed for another reason")
c.show("down", "--timeout", "10s"), a("down"), hosts["b"]("down")
hosts.up()
need(c.healthy(), "the rack did not come back")
c("volume", "mount", "data", data)
verdict(not (data / "cached").exists(), f"the volume has {os.listdir(data)}")
