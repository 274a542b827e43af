#!/usr/bin/python3
# id: fourth-3
# variants: COPIES=2 COPIES=2,TAKEOVER=1
"""While ctl2 is down, a region's copy moves off r0-mem0, and begins to move back. The other two logs are then lost.

The only copy that the log knows is half built, yet the region is healthy and reads as zeros. With COPIES=2 it is tainted,
and keeps the half-built copy in place of the whole one. With TAKEOVER=1 the other member fed neither move, and a takeover
opens both under one row, so the mirrored region is healthy too, and reads as zeros once that member dies.
CONTROL=1 lets the move back end.
"""

import json
import os
import shutil
import subprocess
import time

from harness import CONTROL, FATEWIRE, PAGE, SetUpFailed
from regressions.storage.area import check, fill, main_with_rack

COPIES, TAKEOVER, PAGES = int(os.environ.get("COPIES", "1")), os.environ.get("TAKEOVER") == "1", 1024


def has_applied_everything(rack):
    replicas = json.loads(rack.fw("controller", "list", "--json").stdout)
    return len({it["applied"] for replica in replicas for it in replica["racks"]}) == 1


def region(rack):
    return rack.status()["regions"][0]


def test(rack):
    rack.fw("up", "--detach", "--processors", 1, "--memory", 3, "--storage", 1, "--pipelines", 2)
    rack.spec(f'[class.slow]\nreplicas = {COPIES}\nrebuild_rate = "1MiB"\n')
    # The last member is a move's source.
    blades = "r0-mem1,r0-mem0" if TAKEOVER else ",".join(["r0-mem0", "r0-mem1"][:COPIES])
    rack.fw("region", "create", "r", "--size", PAGES * PAGE, "--fate", "slow", "--on", blades)
    handle = rack.open("r")
    fill(handle, 0, PAGES, 1)
    if not rack.wait(lambda: has_applied_everything(rack)):
        raise SetUpFailed("a replica lags")

    rack.kill("ctl2")
    rack.fw("region", "move", "r", "--from", "r0-mem0", "--to", "r0-mem2")
    time.sleep(3)  # r0-mem0 frees its copy.
    back = subprocess.Popen([FATEWIRE, "region", "move", "r", "--from", "r0-mem2", "--to", "r0-mem0"], env=rack.env)
    rack.helpers.append(back)
    if CONTROL:
        back.wait(60)
    elif not rack.wait(lambda: back.poll() is not None or region(rack)["extents"][0]["rebuilt_pages"]):
        raise SetUpFailed("the move did not begin")
    if TAKEOVER:
        rack.kill(rack.active_switch())
        check(handle, 0, 1, 1)
        time.sleep(1)  # The move begins again.

    switches = ["r0-switch0", "r0-switch1"]
    rack.kill("ctl0", "ctl1", *switches)
    for replica in ("ctl0", "ctl1"):
        shutil.rmtree(rack.folder(replica))
    rack.force_when_asked()
    rack.start("ctl0", "ctl1", "ctl2", *switches)
    rack.accept_loss()
    time.sleep(3)  # for the switch to report a stall
    state = region(rack)["state"]
    if state in ("lost", "unavailable") or (state == "tainted" and COPIES == 1):
        return False, f"the region is {state}"
    if state == "tainted":
        rack.fw("region", "untaint", "r")
    elif TAKEOVER:
        rack.kill("r0-mem1")
    failed, wrong = check(rack.open("r"), 0, PAGES, 1)
    return bool(wrong), f"the region was {state}; of {PAGES} reads, {len(failed)} failed and {len(wrong)} were wrong"


main_with_rack(test)
