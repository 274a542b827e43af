#!/usr/bin/python3
# id: second-5
"""A volume is read while one of its blades is down, after a takeover. A cold start then waits for an unrelated dead blade.

Both members are back, no log is lost and nothing has moved. CONTROL=1 leaves out the read.
"""

import time

from harness import CONTROL, SetUpFailed
from regressions.storage.area import check, fill, main_with_rack

MEMBERS, SPARE, SWITCHES = ["r0-disk0", "r0-disk1"], "r0-disk2", ["r0-switch0", "r0-switch1"]


def test(rack):
    rack.up(storage=3)
    rack.fw("volume", "create", "v", "--size", "1MiB", "--on", ",".join(MEMBERS))
    handle = rack.open("v")
    fill(handle, 0, 16, 1)
    handle.flush()
    rack.kill(SPARE)
    rack.kill(rack.active_switch(), MEMBERS[1])
    if not rack.wait(lambda: {rack.part(name)["state"] for name in (SPARE, MEMBERS[1])} == {"dead"}):
        raise SetUpFailed("the blades were not declared dead")
    if not CONTROL and check(handle, 0, 16, 1) != ([], []):
        raise SetUpFailed("a read failed")

    rack.kill(*SWITCHES, MEMBERS[0])
    rack.start(*MEMBERS)
    rack.start(*SWITCHES)
    time.sleep(3)  # for the switch to report a stall
    if not rack.wait(lambda: rack.volume("v")["state"] == "healthy", 10):
        volume = rack.volume("v")
        return True, f"13 s after the start, the volume is {volume['state']}: {volume['cause']}"
    failed, wrong = check(rack.open("v"), 0, 16, 1)
    return bool(failed or wrong), f"the volume is healthy; {len(failed)} reads failed and {len(wrong)} were wrong"


main_with_rack(test)
