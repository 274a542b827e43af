#!/usr/bin/python3
# id: late-1
# timing: it times stalls
"""Each switch is cut off from a different host. The blade that only the standby hears rejoins and dies over and over.

CONTROL=1 cuts that blade off from the standby too. Needs root.
"""

import time

from harness import CONTROL, main
from harness.disks import connect, timed
from regressions.history.area import Hosts, told


def scene():
    shares = {
        "a": "switches = 1",
        "b": "switches = 1",
        "c": "processors = 1, memory = 1, storage = 1",
        "d": "memory = 1",
    }
    with Hosts(shares, {"a": ["ctl0"], "b": ["ctl1"], "d": ["ctl2"]}, "c") as rack:
        rack("region", "create", "r", "--size", "1MiB")
        client = connect(rack.export("r", "--name", "e", "--socket", rack.root / "s")[0])
        client.pwrite(b"kept" * 1024, 0)
        active, standby = rack.part("active")["host"], rack.part("standby")["host"]
        rack.drop(standby, "c")
        time.sleep(1)
        for host in (active, standby) if CONTROL else (active,):
            rack.drop(host, "d")
        began, stalls = time.monotonic(), []
        while time.monotonic() < began + 22:
            seconds, error = timed(lambda: client.pwrite(b"next" * 1024, 0))
            stalls += [(round(seconds, 1), error)] * (seconds > 0.5 or error is not None)
            time.sleep(0.05)
        deaths = [cause for cause in told(rack, "declared") if "d-r0-mem0" in cause]
        return len(deaths) > 2, f"the blade died {len(deaths)} times; writes that stalled: {stalls}"


main(scene)
