#!/usr/bin/python3
# id: tools-15
"""One of two storage blades is lost for good and declared dead. An idle volume is only `degraded`, until a plain `down` and `up`.

Then it is unavailable, though that copy was shut down cleanly, so giving the blade up and choosing that copy must bring it back.
A volume that was used after the death is spared. CONTROL=1 leaves `down` and `up` out.
"""

import time

from harness import CONTROL, need, own_network, verdict
from regressions.operator.area import Hosts, wait

own_network()
hosts = Hosts({"a": "switches = 2, processors = 1, storage = 1", "b": "storage = 1"}, {"a": "ctl0"})
hosts.up()
a = hosts["a"]
a("volume", "create", "v", "--size", "1MiB"), a.fill("v", "mine")
hosts["b"].kill_all()
time.sleep(7)
need(a.named("volumes", "v")["state"] == "degraded", "the volume is not degraded")
if not CONTROL:
    a("down"), hosts.up("a"), a("controller", "proceed")
    if not wait(lambda: a.named("volumes", "v")["state"] != "unavailable", 8):
        a.show("volume", "choose", "v", "a-r0-disk0", timeout=8)
volume = a.named("volumes", "v")
verdict(
    volume["state"] == "unavailable" or a.reads("v") != {"mine": 256},
    f"the volume is {volume['state']}: {volume['cause']}",
)
