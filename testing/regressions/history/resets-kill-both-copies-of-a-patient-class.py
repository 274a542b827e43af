#!/usr/bin/python3
# id: leases-2
"""Under a class with a heartbeat of 1 s, a firewall that rejects only the active switch still loses a mirrored region.

The switch gives up a blade's liveness link 0.4 s after a missed heartbeat, but consults the standby only after two
missed heartbeats. In between, a refused dial is a certain death. CONTROL=1 keeps the default heartbeat. Needs root.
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
    with Hosts(shares, {"b": ["ctl0"], "c": ["ctl1"], "d": ["ctl2"]}, "c") as rack:
        if rack.part("active")["host"] != "a":
            rack("drain", "b-r0-switch0"), rack("undrain", "b-r0-switch0")
        until(
            "two switches",
            lambda: rack.part("active")["host"] == "a" and all(p["state"] == "live" for p in rack.status()["parts"]),
        )
        rack.spec(f'[class.patient]\nheartbeat = "{"100ms" if CONTROL else "1s"}"\nsilence = "5s"\n')
        rack("region", "create", "r", "--size", "1MiB", "--fate", "patient", "--on", "d-r0-mem0,e-r0-mem0")
        client = connect(rack.export("r", "--name", "e", "--socket", rack.root / "s")[0])
        client.pwrite(b"kept" * 1024, 0)
        time.sleep(2)
        before = len(told(rack, "declared"))
        for host in "de":
            rack.drop("a", host, "meta l4proto tcp reject with tcp reset")
        time.sleep(7)
        deaths = told(rack, "declared")[before:]
        read = timed(lambda: client.pread(4096, 0))
        return any(
            "blade" in cause for cause in deaths
        ), f"the read: {read}; declared: {deaths[:3]}; the region is {rack.region('r')['state']}"


main(scene)
