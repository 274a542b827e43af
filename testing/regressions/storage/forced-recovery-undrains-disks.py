#!/usr/bin/python3
# id: ledger-3
"""After a forced recovery that loses no command, a storage blade that was drained long before takes new volumes.

CONTROL=1 restarts the replicas with their logs.
"""

import json
import shutil

from harness import CONTROL, SetUpFailed
from regressions.storage.area import main_with_rack

FAILING = "r0-disk0"


def has_applied_everything(rack):
    replicas = json.loads(rack.fw("controller", "list", "--json").stdout)
    return len({it["applied"] for replica in replicas for it in replica["racks"]}) == 1


def test(rack):
    rack.up(storage=3)
    rack.fw("drain", FAILING)
    if not rack.wait(lambda: has_applied_everything(rack)):
        raise SetUpFailed("a replica lags")
    rack.kill("ctl0", "ctl1")
    for name in () if CONTROL else ("ctl0", "ctl1"):
        shutil.rmtree(rack.folder(name))
    rack.force_when_asked()
    rack.start("ctl0", "ctl1")
    rack.up_again()
    for number in range(4):
        rack.fw("volume", "create", f"v{number}", "--size", "10GiB")
    placed = [volume["name"] for volume in rack.status()["volumes"] if FAILING in volume["blades"]]
    said = [line for line in rack.fw("events").stdout.splitlines() if FAILING in line and "back in use" in line]
    drained = rack.part(FAILING)["drained"]
    return not drained, f"drained: {drained}; volumes on it: {placed}; events about that: {said}"


main_with_rack(test)
