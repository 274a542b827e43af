#!/usr/bin/python3
# id: fourth-1
"""As second-2, but one copy of the region was moved earlier. The log has that move's end, and a takeover has followed.

No command is lost, no blade fails and the copies agree, yet the region is tainted and its task fails.
CONTROL=1 leaves out the move.
"""

import json
import shutil

from harness import CONTROL, SetUpFailed
from regressions.storage.area import check, fill, main_with_rack

SWITCHES = ["r0-switch0", "r0-switch1"]


def has_applied_everything(rack):
    replicas = json.loads(rack.fw("controller", "list", "--json").stdout)
    return len({it["applied"] for replica in replicas for it in replica["racks"]}) == 1


def test(rack):
    rack.fw("up", "--detach", "--processors", 1, "--memory", 3, "--storage", 1, "--pipelines", 2)
    rack.fw("region", "create", "r", "--size", "1MiB", "--on", "r0-mem0,r0-mem1")
    handle = rack.open("r")
    fill(handle, 0, 16, 1)
    if not CONTROL:
        # The last member is the source, so it stays.
        rack.fw("region", "move", "r", "--from", "r0-mem0", "--to", "r0-mem2")
    rack.kill(rack.active_switch())
    fill(handle, 0, 16, 2)
    if not rack.wait(lambda: has_applied_everything(rack)):
        raise SetUpFailed("a replica lags")

    rack.kill("ctl0", "ctl1", *SWITCHES)
    for replica in ("ctl0", "ctl1"):
        shutil.rmtree(rack.folder(replica))
    rack.force_when_asked()
    rack.start("ctl0", "ctl1")
    rack.fw("drain", "r0-mem1", "--no-wait")
    rack.start(*SWITCHES)
    failed, wrong = check(handle, 0, 16, 2)
    state = rack.status()["regions"][0]["state"]
    return state == "tainted" or bool(failed or wrong), f"the region is {state}, and {len(failed)} of 16 reads failed"


main_with_rack(test)
