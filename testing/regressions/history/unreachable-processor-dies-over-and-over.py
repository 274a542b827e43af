#!/usr/bin/python3
# id: lease-8
"""A processor blade is cut off from the switches, and still reaches the controller. One cut gets it declared dead many times.

CONTROL=1 cuts it off from the controller too. Needs root.
"""

import time

from harness import CONTROL, main, until
from regressions.history.area import Hosts, told


def scene():
    shares = {"a": "switches = 2", "c": "processors = 1, memory = 2, storage = 1", "d": "processors = 1"}
    with Hosts(shares, {"c": ["ctl0", "ctl1", "ctl2"]}, "c") as rack:
        until("a healthy rack", lambda: "healthy" in rack.attempt("status").stdout.partition("\n")[0], 60)
        for host in "ca" if CONTROL else "a":
            rack.drop(host, "d"), rack.drop("d", host)
        deadline = time.monotonic() + 10
        while len(deaths := told(rack, "declared")) < 3 and time.monotonic() < deadline:
            time.sleep(0.5)
        return len(deaths) > 2, f"declared during one cut: {deaths}"


main(scene)
