#!/usr/bin/python3
# id: recover-4
"""As ledger-5 with one copy, but the active switch dies with the old blade, before it has begun the term after the move.

The latency and the patient class only widen the moment. CONTROL=1 lets that term begin first.
"""

import json
import shutil
import time

from harness import CONTROL, SetUpFailed
from regressions.storage.area import check, fill, main_with_rack

OLD, NEW = "r0-disk0", "r0-disk1"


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
    rack.spec('[class.kept]\nreplicas = 1\nheartbeat = "3s"\nsilence = "10s"\n')
    rack.fw("volume", "create", "v", "--size", "1MiB", "--fate", "kept", "--on", OLD)
    rack.healthy("v")
    write(rack, 1)
    if not rack.wait(lambda: has_applied_everything(rack)):
        raise SetUpFailed("a replica lags")
    rack.kill("ctl2")
    active = rack.active_switch()
    rack.fw("fabric", "--part", NEW, "--latency", "500ms")
    rack.fw("volume", "move", "v", "--from", OLD, "--to", NEW)
    time.sleep(5 if CONTROL else 0)
    rack.kill(active, OLD)
    rack.fw("fabric", "--clear")
    write(rack, 2)

    lost = ["ctl0", "ctl1"]
    rack.kill(*lost)
    for name in lost:
        shutil.rmtree(rack.folder(name))
    rack.force_when_asked()
    rack.start("ctl2", OLD, active, *lost)
    rack.accept_loss()
    rack.healthy("v")
    failed, wrong = check(rack.open("v"), 0, 64, 2)
    blades = rack.volume("v")["blades"]
    return bool(wrong), f"healthy on {blades}; of 64 flushed pages, {len(wrong)} are old and {len(failed)} failed"


main_with_rack(test)
