#!/usr/bin/python3
# id: tools-20
"""One host's folder is restored from a backup made before rack 1 was added. Its replica is then not in rack 1's group.

`status` says `healthy` for both racks, and `what-if` of another host shows no outage. That host's loss then stops rack 1.
CONTROL=1 restores a backup made after the rack was added.
"""

import json
import shutil
import time

from harness import CONTROL, own_network, verdict
from regressions.operator.area import ROOT, Hosts, sh

own_network()
hosts = Hosts(
    {"a": "switches = 2, processors = 1", "b": "memory = 1", "c": "memory = 1"}, {"a": "ctl0", "b": "ctl1", "c": "ctl2"}
)
hosts.up()
a, c = hosts["a"], hosts["c"]
backup = lambda: (c("down"), sh("cp", "-a", c.dir, ROOT / "backup"), hosts.up("c"))
CONTROL or backup()
hosts.file.write_text(
    hosts.file.read_text().replace("processors = 1 }", "processors = 1 }\nracks.1 = { switches = 2, memory = 2 }")
)
hosts.up()
CONTROL and backup()
c("down"), shutil.rmtree(c.dir), sh("cp", "-a", ROOT / "backup", c.dir), c.up()
time.sleep(6)
headline, outages = a("status").splitlines()[1], json.loads(a("what-if", "b", "--json"))["outages"]
if "healthy" not in headline:
    verdict(False, headline)
hosts["b"].kill_all()
time.sleep(3)
verdict(
    a.show("region", "create", "r", "--size", "1MiB", "--rack", 1).returncode,
    f"status said {headline!r}, and what-if gave the outages {outages}",
)
