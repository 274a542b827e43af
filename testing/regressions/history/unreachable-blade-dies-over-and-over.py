#!/usr/bin/python3
# id: core-K24
"""A memory blade is cut off from the switches, and still reaches the controller. One cut gets it declared dead many times.

CONTROL=1 cuts it off from the controller too. Needs root.
"""

import time

from harness import CONTROL, main, until
from regressions.history.area import Hosts, told


def scene():
    shares = {"a": "switches = 2", "c": "processors = 1, memory = 2, storage = 1", "d": "memory = 1"}
    with Hosts(shares, {"c": ["ctl0", "ctl1", "ctl2"]}, "c") as rack:
        until("a healthy rack", lambda: "healthy" in rack.attempt("status").stdout.partition("\n")[0], 60)
        deaths = lambda: [cause for cause in told(rack, "declared") if "d-r0-mem0" in cause]
        before = len(deaths())
        for host in "ca" if CONTROL else "a":
            rack.drop(host, "d"), rack.drop("d", host)
        deadline = time.monotonic() + 22
        while len(seen := deaths()[before:]) < 3 and time.monotonic() < deadline:
            time.sleep(0.5)
        return len(seen) > 1, f"declared during one cut: {seen}"


main(scene)
