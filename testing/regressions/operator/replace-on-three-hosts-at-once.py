#!/usr/bin/python3
# id: tools-17
"""Each of three hosts runs `controller replace` for its replica at the same time, as a tool like Ansible does, without `--force`.

Each sees the other two caught up, so all succeed and every volume is forgotten. A race: it tries 15 times.
CONTROL=1 goes host by host.
"""

from harness import CONTROL, need, own_network, verdict
from regressions.operator.area import Hosts, wait

own_network()
share = "switches = 1, storage = 1"
hosts = Hosts({"a": share, "b": share, "c": "processors = 1"}, {"a": "ctl0", "b": "ctl1", "c": "ctl2"})
hosts.up()
c = hosts["c"]
c("volume", "create", "v", "--size", "1MiB"), c.fill("v", "mine")
for attempt in range(1, 16):
    need(c.healthy(), "not healthy")
    children = []
    for host, name in hosts.replicas.items():
        children.append(hosts[host].spawn("controller", "replace", name))
        CONTROL and children[-1].wait(100)
    codes = [child.wait(100) for child in children]
    if not wait(lambda: c.named("volumes", "v"), 5):
        verdict(True, f"at attempt {attempt} the commands gave {codes}, and the volume is gone")
verdict(c.reads("v") != {"mine": 256}, "the volume is listed")
