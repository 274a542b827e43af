#!/usr/bin/python3
# id: admin-6
# variants: MODE=backup LATE=1
"""A replica and a storage blade stop, as with their host. The volume gets other blades, and is written and flushed.

After `down`, the other two replicas' logs are lost, so `up` goes on from the first one's. Every storage blade has its
folder intact. The volume is `healthy`, with its old contents.
With MODE=backup all three logs go back to that replica's, so that nothing shows that entries were lost.
With LATE=1 the blades with the current copies start later than the others.
CONTROL=1 leaves that replica running, so the recovery forgets nothing.
"""

import json
import os
import shutil
import time

from harness import CONTROL, need, verdict
from regressions.operator.area import Cluster, wait

c = Cluster()
c.up("--processors", 1, "--memory", 2, "--storage", 4, "--pipelines", 2)
c("volume", "create", "v", "--size", "4MiB", "--on", "r0-disk0,r0-disk1")
c.fill("v", "old")


def is_whole_without(*blades):
    volume = c.named("volumes", "v")
    return volume["state"] == "healthy" and not set(blades) & set(volume["blades"])


def has_applied_everything():
    replicas = json.loads(c("controller", "list", "--json"))
    return len({rack["applied"] for replica in replicas for rack in replica["racks"]}) == 1


need(wait(has_applied_everything), "a replica lags")
if not CONTROL:
    c.kill("ctl2")
c.kill("r0-disk0")
need(wait(lambda: is_whole_without("r0-disk0")), "the volume was not rebuilt")
c.fill("v", "new")
c("drain", "r0-disk1")
time.sleep(3)  # The drained blade frees its copy.
c("down")

for name in ("ctl0", "ctl1"):
    shutil.rmtree(c.dir / "parts" / name)
    if os.environ.get("MODE") == "backup":
        shutil.copytree(c.dir / "parts/ctl2", c.dir / "parts" / name)
c.force_when_asked()
if os.environ.get("LATE") and not CONTROL:
    early = ["ctl0", "ctl1", "ctl2", "r0-switch0", "r0-switch1", "r0-disk0", "r0-disk1"]
    c("start", *early), time.sleep(8)
c.up_and_accept()
is_healthy = c.healthy(15)
got = c.reads("v") if is_healthy else "nothing"
print(c("volume", "list"))
verdict(got != {"new": 256}, f"the volume reads {got}")
