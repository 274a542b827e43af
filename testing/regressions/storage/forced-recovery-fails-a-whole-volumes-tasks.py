#!/usr/bin/python3
# id: ledger-4
"""Two replicas are lost together with a processor blade, as with their hosts. No command is lost.

A task on that processor had a volume mapped. Every storage blade keeps running, and every write is flushed. After the
recovery, the volume's task on another processor fails too. CONTROL=1 restarts the replicas with their logs.
"""

import json
import shutil

from harness import CONTROL, SetUpFailed
from regressions.storage.area import check, fill, main_with_rack


def has_applied_everything(rack):
    replicas = json.loads(rack.fw("controller", "list", "--json").stdout)
    return len({it["applied"] for replica in replicas for it in replica["racks"]}) == 1


def test(rack):
    rack.up(processors=2)
    rack.fw("volume", "create", "v", "--size", "1MiB")
    rack.healthy("v")
    rack.export("v", more=("--on", "r0-proc0"))
    survivor, name = rack.open("v", more=("--on", "r0-proc1")), rack.last_export
    fill(survivor, 0, 16, 1)
    survivor.flush()
    if not rack.wait(lambda: has_applied_everything(rack)):
        raise SetUpFailed("a replica lags")

    rack.kill("ctl0", "ctl1", "r0-proc0")
    for replica in () if CONTROL else ("ctl0", "ctl1"):
        shutil.rmtree(rack.folder(replica))
    rack.force_when_asked()
    rack.start("ctl0", "ctl1")
    if not rack.wait(lambda: rack.part("r0-proc0")["state"] == "dead"):
        raise SetUpFailed("the processor was not declared dead")
    rack.healthy("v")
    failed, wrong = check(survivor, 0, 16, 1)
    why = " ".join(rack.fw("why", name, check=False).stdout.split())
    return bool(failed or wrong), f"the survivor had {len(failed)} errors and {len(wrong)} wrong pages: {why}"


main_with_rack(test)
