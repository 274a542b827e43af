#!/usr/bin/python3
# id: ops-3
"""One of two storage blades is lost. After `down` and `up` an idle volume waits for it, and `status` names no way out.

The commands that it names must bring the volume back. CONTROL=1 leaves `down` and `up` out.
"""

import re
import time

from harness import CONTROL, need, own_network, verdict
from regressions.operator.area import Hosts, wait

own_network()
hosts = Hosts({"a": "switches = 2, processors = 1, storage = 1", "b": "storage = 1"}, {"a": "ctl0"})
hosts.up()
a = hosts["a"]
a("volume", "create", "v", "--size", "1MiB"), a.fill("v", "mine")
time.sleep(1)
hosts["b"].kill_all()
need(wait(lambda: a.named("parts", "b-r0-disk0")["state"] == "dead"), "the blade was not declared dead")
if not CONTROL:
    a("down"), hosts.up("a")
    need(a.named("volumes", "v")["state"] == "unavailable", "the volume does not wait")
    for pattern, more in ("(controller proceed)", []), ("(volume choose v) BLADE", ["a-r0-disk0"]):
        advice = wait(lambda pattern=pattern: re.search(f"`fatewire {pattern}`", a("status")), 5)
        if not advice:
            verdict(True, f"status says only: {a.named('volumes', 'v')['cause']}")
        a(*advice[1].split(), *more)
verdict(a.reads("v") != {"mine": 256}, f"the volume is {a.named('volumes', 'v')['state']}")
