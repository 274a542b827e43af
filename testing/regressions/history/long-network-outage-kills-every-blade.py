#!/usr/bin/python3
# id: core-10
"""After a minute in which the whole network is down, the rack declares its healthy blades dead, and mirrored memory is lost.

Four hosts lose each other for OUTAGE seconds (default 65), as when a network switch reboots. No process fails, and the standby's host is back LAG seconds (4) after the others. The active switch's own TCP timeouts close its links, which it takes for crashes. It proposes those deaths
with no majority in reach, cannot withdraw them, and they commit when the network is back. CONTROL=1 ends the outage after 25 s. Takes 80 s. Needs root.
"""

import os
import subprocess
import time

from harness import CONTROL, main, namespace
from harness.disks import connect
from regressions.history.area import Hosts, told


def scene():
    shares = {
        "a": "switches = 1",
        "b": "switches = 1",
        "c": "processors = 1, memory = 1, storage = 1",
        "d": "memory = 1",
    }
    with Hosts(shares, {"a": ["ctl0"], "b": ["ctl1"], "c": ["ctl2"]}, "c") as rack:
        rack("region", "create", "r", "--size", "1MiB")
        client = connect(rack.export("r", "--name", "e", "--socket", rack.root / "s")[0])
        client.pwrite(b"kept" * 1024, 0)
        time.sleep(1)
        standby = rack.part("standby")["host"]
        ports = lambda state, hosts: [
            subprocess.run(
                ["ip", "-n", namespace("hub"), "link", "set", "dev", f"to-{host}", *state.split()], check=True
            )
            for host in hosts
        ]
        ports("nomaster", shares)
        time.sleep(float(os.environ.get("OUTAGE", "25" if CONTROL else "65")))
        ports("master hub", [host for host in shares if host != standby])
        time.sleep(float(os.environ.get("LAG", "4")))
        ports("master hub", [standby])
        time.sleep(6)
        deaths = [cause for cause in told(rack, "declared") if "blade" in cause]
        return bool(deaths), f"declared: {told(rack, 'declared')}; the region is {rack.region('r')['state']}"


main(scene)
