#!/usr/bin/python3
# id: verdict-2
"""A firewall rejects new connections to the memory blades, and lets open ones pass. A mirrored region is then lost.

A new region needs a new page link, which is refused, so the switch hands over. The standby hears the blades on its open
links, but closes those when it is promoted, and then declares both blades dead. Without that takeover only the new
region would wait. CONTROL=1 sets no rule. Needs root.
"""


import time

from harness import CONTROL, main
from harness.disks import connect, timed
from regressions.history.area import Hosts, told


def scene():
    shares = {
        "a": "switches = 1",
        "b": "switches = 1",
        "c": "processors = 1, storage = 1",
        "d": "memory = 1",
        "e": "memory = 1",
    }
    with Hosts(shares, {"a": ["ctl0"], "b": ["ctl1"], "c": ["ctl2"]}, "c") as rack:
        rack("region", "create", "old", "--size", "1MiB")
        old = connect(rack.export("old", "--name", "old", "--socket", rack.root / "old")[0])
        old.pwrite(b"kept" * 1024, 0)
        time.sleep(1)  # for the standby's links
        for blade in "" if CONTROL else "de":
            for switch in "ab":
                rack.drop(switch, blade, "tcp flags == syn reject with tcp reset")
        rack("region", "create", "new", "--size", "1MiB")
        new = connect(rack.export("new", "--name", "new", "--socket", rack.root / "new")[0])
        write = timed(lambda: new.pwrite(b"next" * 1024, 0))
        state = rack.region("old")["state"]
        return state == "lost", f"the old region is {state}; the write: {write}; declared: {told(rack, 'declared')}"


main(scene)
