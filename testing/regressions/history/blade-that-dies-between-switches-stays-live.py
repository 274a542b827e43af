#!/usr/bin/python3
# id: lease-5
# expected to fail: A blade that crashes while no switch runs stays live for its whole `silence`.
"""A memory blade crashes while no switch runs. It stays live for its class's whole `silence`, and its region's writes wait.

CONTROL=1 kills it once the switches are back.
"""

import os
import signal
import time

from harness import CONTROL, main, until
from regressions.history.area import FaultyRack


def scene():
    with FaultyRack("--processors", 1, "--memory", 2, "--storage", 1, "--pipelines", 1) as rack:
        rack.spec('[floor]\nsilence = "10s"\nlast_copy_grace = "20s"\n[class.patient]\nsilence = "10s"\n')
        rack("region", "create", "r", "--size", "1MiB", "--fate", "patient")
        switches, blade = [rack.part("standby"), rack.part("active")], rack.part("r0-mem0")["pid"]
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for switch in switches:
                os.kill(switch["pid"], number)
        if not CONTROL:
            os.kill(blade, signal.SIGKILL)
        time.sleep(0.5)
        rack("start", *(switch["name"] for switch in switches), "--no-wait")
        until("a serving switch", lambda: rack.status()["racks"][0]["serving"])
        if CONTROL:
            time.sleep(1)
            os.kill(blade, signal.SIGKILL)
        began = time.monotonic()
        until("the blade's death", lambda: rack.part("r0-mem0")["state"] == "dead")
        seconds = time.monotonic() - began
        return seconds > 5, f"the blade was declared dead after {seconds:.1f} s"


main(scene)
