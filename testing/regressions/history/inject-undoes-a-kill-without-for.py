#!/usr/bin/python3
# id: core-11
"""`inject` starts a part again although a `kill` without `for` is in force, when an overlapping `kill ... for` ends. CONTROL=1 leaves out the overlapping step."""

import time

from harness import CONTROL, main
from regressions.history.area import FaultyRack


def scene():
    with FaultyRack("--processors", 1, "--memory", 3, "--storage", 1, "--pipelines", 1) as rack:
        rack("inject", "-", input="0s kill r0-mem0,r0-mem1 for 1s\n" * (not CONTROL) + "0.5s kill r0-mem1\n")
        time.sleep(2)
        state = rack.part("r0-mem1")["state"]
        return state != "dead", f"r0-mem1 is {state}"


main(scene)
