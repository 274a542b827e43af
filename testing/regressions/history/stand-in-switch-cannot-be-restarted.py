#!/usr/bin/python3
# id: verdict-4
"""A drained switch has stood in during a short cut, long healed. `restart` of it waits for a minute, and fails.

So does `restart --all`. The command drains the switch, which changes nothing since it is drained already, and a switch
that stands in hands back only when it is undrained and drained again. CONTROL=1 makes no cut.
"""


from harness import CONTROL, main, until
from regressions.history.area import FaultyRack


def scene():
    with FaultyRack() as rack:
        drained, other = rack.part("standby")["name"], rack.part("active")["name"]
        rack("drain", drained)
        if not CONTROL:
            cut = rack.inject(f"0s cut {other} and ctl0,ctl1,ctl2 for 4s\n")
            until("the takeover", lambda: rack.part(drained)["role"] == "active")
            cut.wait()
            until("the other switch", lambda: rack.part(other)["role"] == "standby")
        done = rack.attempt("restart", drained, timeout=25)
        return done.returncode != 0, f"`restart` gave {done.returncode}; {rack('status').splitlines()[0]}"


main(scene)
