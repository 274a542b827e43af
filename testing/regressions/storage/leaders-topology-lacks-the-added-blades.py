#!/usr/bin/python3
# id: recover-5
"""As steward-9, but the replicas start with the description from before the blades were added.

That is what a host has on which `up` has not run since. CONTROL=1 gives them the current description.
"""

import json
import os
import shutil
import signal

from harness import CONTROL, SetUpFailed, say
from regressions.storage.area import check, fill, main_with_rack

STALE, DRAINED, NEW_BLADES = "r0-disk0", "r0-disk1", ("r0-disk2", "r0-disk3")


def has_applied_everything(rack):
    replicas = json.loads(rack.fw("controller", "list", "--json").stdout)
    return len({it["applied"] for replica in replicas for it in replica["racks"]}) == 1


def write(rack, version):
    handle = rack.open("v")
    fill(handle, 0, 64, version)
    handle.flush()
    handle.shutdown()
    rack.fw("stop", rack.last_export)


def test(rack):
    rack.up(storage=2)
    description = rack.folder("ctl0").parent.parent / "cluster.json"
    old = description.read_text()
    rack.fw("volume", "create", "v", "--size", "1MiB", "--on", f"{STALE},{DRAINED}")
    rack.healthy("v")
    write(rack, 1)
    rack.fw("drain", "ctl2")
    if not rack.wait(lambda: has_applied_everything(rack)):
        raise SetUpFailed("a replica lags")
    os.kill(rack.part("ctl2")["pid"], signal.SIGSTOP)
    rack.fw("up", "--detach", "--storage", 4)
    rack.kill(STALE)
    rack.fw("drain", DRAINED)
    rack.healthy("v")
    write(rack, 2)

    rack.kill(*rack.names())
    for name in "ctl0", "ctl1":
        shutil.rmtree(rack.folder(name))
    rack.force_when_asked()
    early, current = [name for name in rack.names() if name not in NEW_BLADES], description.read_text()
    description.write_text(current if CONTROL else old)
    rack.start(*early, check=False)
    if not rack.wait(lambda: rack.part(STALE)["epoch"] > 1 and rack.part(DRAINED)["epoch"] > 1):
        raise SetUpFailed("the old blades did not join")
    rack.accept_loss()
    rack.wait(lambda: rack.volume("v")["state"] == "healthy", 5)
    say("without the new blades:", rack.volume("v")["state"], rack.volume("v")["blades"])
    description.write_text(current)
    rack.start(*NEW_BLADES)
    if not rack.wait(lambda: rack.volume("v")["state"] != "unavailable"):
        raise SetUpFailed(f"the volume does not serve: {rack.volume('v')}")
    failed, wrong = check(rack.open("v"), 0, 64, 2)
    state = rack.volume("v")["state"]
    return bool(wrong), f"the volume is {state}; of 64 flushed pages, {len(wrong)} are old and {len(failed)} failed"


main_with_rack(test)
