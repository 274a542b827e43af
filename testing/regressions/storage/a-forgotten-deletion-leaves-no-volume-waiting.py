#!/usr/bin/python3
"""A volume is deleted, and the controller's logs go back to before that.

The volume has no copy left. It must say so and be deletable, and not wait for ever. CONTROL=1 keeps the logs.
"""

import time

from harness import CONTROL
from regressions.storage.area import main_with_rack
from regressions.storage.backups import REPLICAS, back_up, put_back, write


def test(rack):
    rack.up(storage=2)
    rack.fw("volume", "create", "v", "--size", "1MiB")
    write(rack, 1)
    rack.fw("down")
    back_up(rack, "old", REPLICAS)
    rack.up_again()
    rack.fw("volume", "delete", "v")
    time.sleep(1)  # Nothing shows when the blades have freed it.
    rack.fw("down")
    put_back(rack, "old", [] if CONTROL else REPLICAS)
    rack.up_and_accept()
    listed = lambda: [(it["state"], it["cause"]) for it in rack.status()["volumes"]]
    if not rack.wait(lambda: all(state == "lost" and "was deleted" in cause for state, cause in listed()), 10):
        return True, f"the volume is {listed()}"
    rack.fw("volume", "delete", "v", check=not CONTROL)
    return bool(listed()), "the volume is gone"


main_with_rack(test)
