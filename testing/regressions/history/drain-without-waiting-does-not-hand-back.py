#!/usr/bin/python3
# id: late-2
"""A drained switch has stood in during a short cut. `drain --no-wait` says that it is being drained, but it serves on.

CONTROL=1 leaves out `--no-wait`.
"""

import time

from harness import CONTROL, main, until
from regressions.history.area import FaultyRack


def scene():
    with FaultyRack() as rack:
        drained, other = rack.part("standby")["name"], rack.part("active")["name"]
        rack("drain", drained)
        cut = rack.inject(f"0s cut {other} and ctl0,ctl1,ctl2 for 4s\n")
        until("the takeover", lambda: rack.part(drained)["role"] == "active")
        cut.wait()
        until("the other switch", lambda: rack.part(other)["role"] == "standby")
        said = rack("drain", drained, *([] if CONTROL else ["--no-wait"])).strip()
        deadline = time.monotonic() + 10
        while (role := rack.part(drained)["role"]) == "active" and time.monotonic() < deadline:
            time.sleep(0.2)
        return role == "active", f"`drain` said {said!r}, and the switch is {role}"


main(scene)
