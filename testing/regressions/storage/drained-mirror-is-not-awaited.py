#!/usr/bin/python3
# id: copy-1
"""After a forced recovery, a stale copy overwrites the current one, whose blade was being drained and starts later.

While one of a volume's blades is being drained, a replica and the other blade stop, as with their host. The volume is
written and flushed. Then the rack stops, and two replicas lose their logs. Every blade starts with its folder intact,
the drained one last. CONTROL=1 drains nothing.
"""

import json
import re
import shutil

from harness import CONTROL, SetUpFailed, say
from regressions.storage.area import check, fill, main_with_rack

STALE, CURRENT = "r0-disk0", "r0-disk1"


def has_applied_everything(rack):
    replicas = json.loads(rack.fw("controller", "list", "--json").stdout)
    return len({it["applied"] for replica in replicas for it in replica["racks"]}) == 1


def write(rack, count, version):
    handle = rack.open("v")
    fill(handle, 0, count, version)
    handle.flush()
    handle.shutdown()
    rack.fw("stop", rack.last_export)


def test(rack):
    rack.up(storage=3)
    rack.spec('[class.slow]\nrebuild_rate = "1MiB"\n')  # stands in for a large volume
    rack.fw("volume", "create", "v", "--size", "24MiB", "--fate", "slow", "--on", f"{STALE},{CURRENT}")
    rack.healthy("v")
    write(rack, 6144, 1)
    if not CONTROL:
        rack.fw("drain", CURRENT, "--no-wait")
    if not rack.wait(lambda: has_applied_everything(rack)):
        raise SetUpFailed("a replica lags")
    rack.kill("ctl2", STALE)
    write(rack, 64, 2)

    rack.kill(*rack.names())
    for name in "ctl0", "ctl1":
        shutil.rmtree(rack.folder(name))
    rack.force_when_asked()
    rack.start(*(name for name in rack.names() if name != CURRENT), check=False)
    if not rack.wait(lambda: re.search(f"waits for {CURRENT};|and {CURRENT} did not answer", rack("status"))):
        return True, "the rack does not wait for the drained blade"
    rack("controller", "proceed", "--accept-loss")
    if not rack.wait(lambda: rack.part(STALE)["epoch"] > 1 and rack.part(CURRENT)["state"] == "dead"):
        raise SetUpFailed("the rack did not notice which blades are back")
    rack.wait(lambda: rack.volume("v")["state"] != "unavailable", 5)
    say("without that blade:", rack.volume("v")["state"], rack.volume("v")["blades"])
    rack.start(CURRENT)
    rack.accept_loss()
    if not rack.wait(lambda: rack.volume("v")["state"] != "unavailable"):
        raise SetUpFailed(f"the volume does not serve: {rack.volume('v')}")
    failed, wrong = check(rack.open("v"), 0, 64, 2)
    state = rack.volume("v")["state"]
    return bool(wrong), f"the volume is {state}; of 64 flushed pages, {len(wrong)} are old and {len(failed)} failed"


main_with_rack(test)
