#!/usr/bin/python3
# id: fourth-2
"""As second-5, but the mirror has returned and is still being checked when everything stops.

Both members are back, no log is lost and nothing has moved, yet the cold start waits for an unrelated dead blade.
CONTROL=1 leaves out the read.
"""

import time

from harness import CONTROL, SetUpFailed
from regressions.storage.area import check, fill, main_with_rack

MEMBERS, SPARE, SWITCHES = ["r0-disk0", "r0-disk1"], "r0-disk2", ["r0-switch0", "r0-switch1"]
WRITTEN = range(0, 8192, 2)


def test(rack):
    rack.up(storage=3)
    rack.spec('[class.slow]\nreplicas = 2\nrebuild_rate = "1MiB"\n')
    rack.fw("volume", "create", "v", "--size", "32MiB", "--fate", "slow", "--on", ",".join(MEMBERS))
    handle = rack.open("v")
    for number in WRITTEN:
        fill(handle, number, 1, 1)
    handle.flush()
    rack.kill(SPARE)
    rack.kill(rack.active_switch(), MEMBERS[1])
    if not rack.wait(lambda: {rack.part(name)["state"] for name in (SPARE, MEMBERS[1])} == {"dead"}):
        raise SetUpFailed("the blades were not declared dead")
    if not CONTROL and check(handle, 0, 1, 1) != ([], []):
        raise SetUpFailed("a read failed")
    rack.start(MEMBERS[1])
    # If the check ends first, the bug does not show.
    if not rack.wait(lambda: (it := rack.volume("v"))["state"] == "healthy" or it["extents"][0]["rebuilt_pages"]):
        raise SetUpFailed("the mirror was not checked")

    rack.kill(*SWITCHES, *MEMBERS)
    rack.start(*MEMBERS)
    rack.start(*SWITCHES)
    time.sleep(3)  # for the switch to report a stall
    if not rack.wait(lambda: rack.volume("v")["state"] != "unavailable", 5):
        return True, f"8 s after the start, the volume is unavailable: {rack.volume('v')['cause']}"
    failed, wrong = check(rack.open("v"), 0, 1, 1)
    return bool(failed or wrong), f"the volume serves; {len(failed)} reads failed and {len(wrong)} were wrong"


main_with_rack(test)
