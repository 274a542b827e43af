#!/usr/bin/python3
# id: keep-2
"""A rack has two storage blades. One is lost, and the volume goes on without it. Then the rack stops, and two replicas
lose their logs. The third has every entry, and the other blade has the current copy.

The volume must serve, or else `status` must name the lost blade, and giving it up and choosing the other's copy must end the wait.
CONTROL=1 keeps the logs.
"""

import json
import shutil

from harness import CONTROL, SetUpFailed
from regressions.storage.area import check, fill, main_with_rack

LOST = "r0-disk1"


def has_applied_everything(rack):
    replicas = json.loads(rack.fw("controller", "list", "--json").stdout)
    return len({it["applied"] for replica in replicas for it in replica["racks"]}) == 1


def test(rack):
    rack.up(storage=2)
    rack.fw("volume", "create", "v", "--size", "8MiB")
    rack.healthy("v")
    handle = rack.open("v")
    rack.kill(LOST)
    fill(handle, 0, 64)
    handle.flush()
    handle.shutdown()
    rack.fw("stop", rack.last_export)
    if not rack.wait(lambda: has_applied_everything(rack)):
        raise SetUpFailed("a replica lags")
    others = [name for name in rack.names() if name != LOST]
    rack.kill(*others)
    for name in [] if CONTROL else ["ctl0", "ctl1"]:
        shutil.rmtree(rack.folder(name))
    rack.force_when_asked()
    rack.start(*others, check=False)
    if not rack.wait(lambda: rack.part("r0-disk0")["epoch"] > 1):
        raise SetUpFailed("the blade did not rejoin")

    def serves():
        return rack.volume("v")["state"] != "unavailable"

    if not rack.wait(serves, 5):
        if LOST not in (cause := rack.volume("v")["cause"]):
            return True, f"the cause does not name {LOST}: {cause}"
        rack.fw("controller", "proceed")
    if not rack.wait(serves, 5):
        rack.fw("volume", "choose", "v", "r0-disk0", timeout=8)
    if not rack.wait(serves, 5):
        return True, f"the volume is unavailable: {rack.volume('v')['cause']}"
    return check(rack.open("v"), 0, 64) != ([], []), "the volume serves"


main_with_rack(test)
