#!/usr/bin/python3
# id: ledger-7
"""A region is created just before a forced recovery that loses no command, so no switch has opened it yet.

It stays unavailable, and `status` blames a forgotten move. Stopping the switches only widens the moment.
CONTROL=1 creates the region while they run.
"""

import json
import shutil
import time

import nbd
from harness import CONTROL, PAGE, SetUpFailed
from regressions.storage.area import main_with_rack

SWITCHES = "r0-switch0", "r0-switch1"


def has_applied_everything(rack):
    replicas = json.loads(rack.fw("controller", "list", "--json").stdout)
    return len({it["applied"] for replica in replicas for it in replica["racks"]}) == 1


def test(rack):
    rack.up()
    if not CONTROL:
        rack.kill(*SWITCHES)
    rack.fw("region", "create", "r", "--size", "1MiB")
    time.sleep(1)
    if not rack.wait(lambda: has_applied_everything(rack)):
        raise SetUpFailed("a replica lags")
    rack.kill("ctl0", "ctl1", *SWITCHES)
    for name in "ctl0", "ctl1":
        shutil.rmtree(rack.folder(name))
    rack.force_when_asked()
    rack.start("ctl0", "ctl1", *SWITCHES)
    handle = rack.open("r")
    cookie = handle.aio_pread(nbd.Buffer(PAGE), 0)
    served = rack.wait(lambda: handle.poll(50) and handle.aio_command_completed(cookie), 8)
    region = rack.status()["regions"][0]
    return not served, f"a read was {'' if served else 'not '}answered; it is {region['state']}: {region['cause']}"


main_with_rack(test)
