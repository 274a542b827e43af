#!/usr/bin/python3
# id: second-2
# variants: HOW=move
"""Two replicas lose their logs and both switches stop, as with their hosts. No command is lost, and no blade fails.

The operator drains a memory blade, or moves a region, before the switches are back. The region has all its copies and
they agree, yet it is tainted and its task fails. CONTROL=1 does so after the switches are back.
"""

import json
import os
import shutil

from harness import CONTROL, SetUpFailed
from regressions.storage.area import check, fill, main_with_rack

SWITCHES = ["r0-switch0", "r0-switch1"]
CHANGE = {"drain": ("drain", "r0-mem0", "--no-wait"), "move": ("region", "move", "r", "--pipeline", 1)}


def has_applied_everything(rack):
    replicas = json.loads(rack.fw("controller", "list", "--json").stdout)
    return len({it["applied"] for replica in replicas for it in replica["racks"]}) == 1


def region(rack):
    return next(it for it in rack.status()["regions"] if it["name"] == "r")


def test(rack):
    change = CHANGE[os.environ.get("HOW", "drain")]
    rack.fw("up", "--detach", "--processors", 1, "--memory", 3, "--storage", 1, "--pipelines", 2)
    rack.fw("region", "create", "r", "--size", "1MiB", "--on", "r0-mem0,r0-mem1")
    rack.fw("region", "move", "r", "--pipeline", 0, check=False)
    handle = rack.open("r")
    fill(handle, 0, 16, 1)
    if not rack.wait(lambda: has_applied_everything(rack)):
        raise SetUpFailed("a replica lags")

    rack.kill("ctl0", "ctl1", *SWITCHES)
    for replica in ("ctl0", "ctl1"):
        shutil.rmtree(rack.folder(replica))
    rack.force_when_asked()
    rack.start("ctl0", "ctl1")
    if not CONTROL:
        rack.fw(*change)
    rack.start(*SWITCHES)
    failed, wrong = check(handle, 0, 16, 1)
    if CONTROL:
        rack.fw(*change)
    state = region(rack)["state"]
    return state == "tainted" or bool(failed or wrong), f"the region is {state}, and {len(failed)} of 16 reads failed"


main_with_rack(test)
