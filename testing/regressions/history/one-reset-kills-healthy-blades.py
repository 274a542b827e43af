#!/usr/bin/python3
# id: core-K23b
"""Every connection between the active switch's host and the memory blades' host is reset once, and new ones work at once.
The rack takes that for a crash, and declares healthy blades dead.

The standby reaches everybody throughout. CONTROL=1 resets the standby's connections instead. Needs root.
"""

import subprocess
import time

from harness import CONTROL, inside, main, until
from harness.disks import connect, timed
from regressions.history.area import Hosts, told


def scene():
    shares = {
        "a": "switches = 1",
        "b": "switches = 1",
        "c": "processors = 1, storage = 1",
        "d": "memory = 2",
    }
    with Hosts(shares, {"c": ["ctl0", "ctl1", "ctl2"]}, "c") as rack:
        until("a healthy rack", lambda: "healthy" in rack.attempt("status").stdout.partition("\n")[0], 60)
        rack("region", "create", "r", "--size", "1MiB")
        client = connect(rack.export("r", "--name", "e", "--socket", rack.root / "s")[0])
        client.pwrite(b"kept" * 1024, 0)
        time.sleep(1)
        before = len(told(rack, "declared"))
        switch = until("a switch", lambda: host_of(rack, "standby" if CONTROL else "active"))
        subprocess.run([*inside("d"), "ss", "--tcp", "--kill", "dst", rack.address[switch]], check=False)
        time.sleep(3)
        deaths = told(rack, "declared")[before:]
        _, error = timed(lambda: print(client.pread(8, 0)))
        state = rack.region("r")["state"]
        return any(
            "blade" in it for it in deaths
        ), f"declared: {deaths}; the region is {state}; a read's error: {error}"


def host_of(rack, role):
    return next((part["host"] for part in rack.status()["parts"] if part["role"] == role), None)


main(scene)
