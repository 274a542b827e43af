#!/usr/bin/python3
# id: twelfth-2
"""A cold start, with both blades of the volume. Of two blades that never held it, one is dead, and the other keeps
crashing and being started again, as under `up --respawn`.

The operator has given them up. The volume may wait 2 s for them, and must then serve. CONTROL=1 leaves the second blade running.
"""

import time

from harness import CONTROL, SetUpFailed
from regressions.storage.area import fill, main_with_rack

DEAD, CRASHING, SECONDS = "r0-disk3", "r0-disk2", 12


def test(rack):
    rack.up(storage=4)
    rack.fw("volume", "create", "v", "--size", "1MiB", "--on", "r0-disk0,r0-disk1")
    rack.healthy("v")
    handle = rack.open("v")
    fill(handle, 0, 64)
    handle.flush()
    handle.shutdown()
    rack.fw("down")
    rack.start(*(name for name in rack.names() if "disk" not in name))
    rack.fw("controller", "proceed")
    if not rack.wait(lambda: rack.part(DEAD)["state"] == "dead"):
        raise SetUpFailed(f"{DEAD} was not declared dead")
    rack.start("r0-disk0", "r0-disk1")

    end = time.time() + SECONDS
    while time.time() < end:
        rack.start(CRASHING, check=False)
        if rack.wait(lambda: rack.volume("v")["state"] == "healthy", 0.5):
            return False, "the volume serves"
        if not CONTROL:
            rack.kill(CRASHING)
    return True, f"the volume has not served for {SECONDS} s, although both of its blades run"


main_with_rack(test)
