#!/usr/bin/python3
# id: leases-4
"""While one switch is drained, the other one's host starts to drop large packets, and a mirrored region is lost.

The active switch reports the stall and asks to be replaced, but the drained standby, which reaches everybody, ignores
that report, so both healthy blades are declared dead. CONTROL=1 undrains at once: the rack hands back. Needs root.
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
        "e": "memory = 1",
    }
    with Hosts(shares, {"c": ["ctl0"], "d": ["ctl1"], "e": ["ctl2"]}, "c") as rack:
        rack("region", "create", "r", "--size", "1MiB", "--on", "d-r0-mem0,e-r0-mem0")
        client = connect(rack.export("r", "--name", "e", "--socket", rack.root / "s")[0])
        client.pwrite(b"kept" * 1024, 0)
        time.sleep(2)
        good, bad = rack.part("active"), rack.part("standby")
        rack("drain", good["name"])
        if CONTROL:
            rack("undrain", good["name"])
        until("the handover", lambda: rack.part(good["name"])["role"] == "standby")
        time.sleep(1)
        for host in "de":
            rack.drop(bad["host"], host, "meta length gt 1400 drop")
        write = timed(lambda: client.pwrite(b"next" * 1024, 4096))
        deaths = told(rack, "declared")
        return any(
            "blade" in cause for cause in deaths
        ), f"the write: {write}; declared: {deaths}; the region is {rack.region('r')['state']}"


main(scene)
