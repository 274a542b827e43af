#!/usr/bin/python3
# id: ledger-5
# variants: COPIES=1
"""A forced recovery forgets a move, and the volume goes back to the blade that it left.

With one replica down, a volume's copy moves, and its old blade stops before it has freed that copy. The volume is
written and flushed. The other two replicas then lose their logs, and the mirror its disk, as with their hosts. With
COPIES=1 there is no mirror. The move's target runs throughout, and has every write.
CONTROL=1 lets the old blade free its copy first.
"""

import json
import os
import shutil
import signal
import time

from harness import CONTROL, SetUpFailed
from regressions.storage.area import check, fill, main_with_rack

OLD, MIRROR, NEW = "r0-disk0", "r0-disk1", "r0-disk2"
COPIES = int(os.environ.get("COPIES", "2"))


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
    rack.up(storage=3)
    rack.spec(f"[class.kept]\nreplicas = {COPIES}\n")
    rack.fw("volume", "create", "v", "--size", "1MiB", "--fate", "kept", "--on", ",".join([OLD, MIRROR][:COPIES]))
    rack.healthy("v")
    write(rack, 1)
    if not rack.wait(lambda: has_applied_everything(rack)):
        raise SetUpFailed("a replica lags")
    rack.kill("ctl2")
    rack.fw("volume", "move", "v", "--from", OLD, "--to", NEW)
    time.sleep(5 if CONTROL else 0)
    rack.kill(OLD, sig=signal.SIGTERM)
    write(rack, 2)

    lost = ["ctl0", "ctl1", MIRROR]
    rack.kill(*lost)
    for name in lost:
        shutil.rmtree(rack.folder(name))
    rack.force_when_asked()
    rack.start("ctl2", OLD, *lost)
    rack.accept_loss()
    rack.healthy("v")
    failed, wrong = check(rack.open("v"), 0, 64, 2)
    blades = rack.volume("v")["blades"]
    return bool(wrong), f"healthy on {blades}; of 64 flushed pages, {len(wrong)} are old and {len(failed)} failed"


main_with_rack(test)
