#!/usr/bin/python3
# id: late-3
# variants: MODE=both
"""New connections from the active switch's host to one memory blade are dropped. Open ones pass, and so do the standby's.

A new region needs a new page link. The healthy blade is declared dead, which fails an unrelated task of the class
`process`, though a takeover would have saved it. With MODE=both it happens to both blades, and the new region's write
fails after 30 s. CONTROL=1 sets no rule. Needs root.
"""

import os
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
        old = connect(rack.export("old", "--name", "old", "--fate", "process", "--socket", rack.root / "old")[0])
        old.pwrite(b"kept" * 1024, 0)
        time.sleep(1)  # for the standby's links
        for blade in "" if CONTROL else "de" if os.environ.get("MODE") == "both" else "d":
            rack.drop(rack.part("active")["host"], blade, "tcp flags == syn drop")
        rack("region", "create", "new", "--size", "1MiB")
        new = connect(rack.export("new", "--name", "new", "--socket", rack.root / "new")[0])
        write, read = timed(lambda: new.pwrite(b"next" * 1024, 0)), timed(lambda: old.pread(4096, 0))
        return bool(write[1] or read[1]), (
            f"the new region's write: {write}; the old task's read: {read}; declared: {told(rack, 'declared')}"
        )


main(scene)
