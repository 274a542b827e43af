#!/usr/bin/python3
# id: core-6
"""The active switch's host drops its large packets, as with a wrong MTU. The rack declares the healthy blades dead in place of that switch, and loses a mirrored region.

Only host a, which runs nothing but the active switch, is at fault. Heartbeats and leases are small and pass; pages do not. A blade whose page link is stuck is declared dead with no second opinion.
CONTROL=1 drops all of that host's packets: the standby takes over, and nothing is lost. Needs root.
"""

import time

from harness import CONTROL, main, until
from harness.disks import connect, timed
from regressions.history.area import Hosts, told


def scene():
    shares = {
        "a": "switches = 1",
        "b": "switches = 1",
        "c": "processors = 1, memory = 1, storage = 1",
        "d": "memory = 1",
    }
    with Hosts(shares, {"b": ["ctl0"], "c": ["ctl1"], "d": ["ctl2"]}, "c") as rack:
        if rack.part("active")["host"] != "a":
            rack("drain", "b-r0-switch0"), rack("undrain", "b-r0-switch0")
        until(
            "two switches",
            lambda: rack.part("active")["host"] == "a" and all(p["state"] == "live" for p in rack.status()["parts"]),
        )
        rack("region", "create", "r", "--size", "1MiB")
        client = connect(rack.export("r", "--name", "e", "--socket", rack.root / "s")[0])
        client.pwrite(b"kept" * 1024, 0)
        time.sleep(1)
        before = len(told(rack, "declared"))
        for host in "bcd":
            rack.drop("a", host, "drop" if CONTROL else "meta length gt 1400 drop")
        write = timed(lambda: client.pwrite(b"next" * 1024, 4096))
        deaths = told(rack, "declared")[before:]
        return any(
            "blade" in cause for cause in deaths
        ), f"the write: {write}; declared: {deaths}; the region is {rack.region('r')['state']}"


main(scene)
