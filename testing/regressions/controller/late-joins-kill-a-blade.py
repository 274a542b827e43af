#!/usr/bin/python3
# id: controller-12, K27
"""K27: joins that a dead process left in its socket get its healthy successor declared dead.

A memory blade's process keeps asking to join while no switch runs. Its host is cut off from the leader, and the process is
killed. Its successor joins through the followers and takes an unmirrored region. When the cut heals, the kernel delivers the
dead process's joins. With CONTROL=1 the first process is killed before the cut.
"""

import time

from harness import CONTROL, main, say
from regressions.controller.area import Hosts, until, wait

SHARES = {
    "a": 'controllers = ["ctl0"]',
    "b": 'controllers = ["ctl1"]',
    "c": 'controllers = ["ctl2"]',
    "d": "racks.0 = { switches = 2, processors = 1, storage = 2 }",
    "m": "racks.0 = { memory = 1 }",
}
BLADE, SWITCHES = "m-r0-mem0", ("d-r0-switch0", "d-r0-switch1")


def test():
    with Hosts(SHARES) as hosts:
        d, m = hosts["d"], hosts["m"]
        until("the rack to serve", d.serving)
        d("drain", "ctl1")  # so that ctl0 stays the leader
        d("drain", "ctl2")
        d.kill(*SWITCHES)
        m.kill(BLADE)
        m.begin_start(BLADE)
        time.sleep(1)
        if CONTROL:
            m.kill(BLADE)
        hosts.cut("m", "a")
        time.sleep(1)
        m.kill(BLADE)
        d("start", *SWITCHES)
        m("start", BLADE)
        row = lambda: next(p for p in d.status()["parts"] if p["name"] == BLADE)
        until("the blade to join", lambda: row()["state"] == "live" and d.serving())
        d("region", "create", "single", "--size", "1MiB", "--fate", "unmirrored")
        before = row()
        hosts.heal()
        wait(lambda: row()["epoch"] != before["epoch"] or row()["state"] != "live", 10)
        time.sleep(1)
        region = d.status()["regions"][0]
        say("epoch", before["epoch"], "->", row()["epoch"], "| region:", region["state"], region["cause"])
        return region["state"] == "lost", f"the region on the healthy blade is {region['state']}"


main(test)
