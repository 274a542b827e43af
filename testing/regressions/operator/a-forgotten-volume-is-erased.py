#!/usr/bin/python3
# id: operator-K14
# variants: MODE=log
"""A volume that the controller has forgotten is erased, so that putting the whole log back does not bring it back.

By default a forced recovery forgets it. With MODE=log the controller's logs are restored from a backup, and tasks then
use up the volume's ids again. STARTS says how often the cluster starts on those logs. CONTROL=1 forgets nothing.
"""

import os
import shutil
import time

from harness import CONTROL, need, verdict
from regressions.operator.area import ROOT, Cluster, wait

c, REPLICAS = Cluster(), ["ctl0", "ctl1", "ctl2"]
parts, forces = c.dir / "parts", os.environ.get("MODE") != "log"


def copy_logs(source, target, names):
    for name in REPLICAS:
        shutil.rmtree(target / name, ignore_errors=True)
    for name in names:
        shutil.copytree(source / name, target / name)


c.up("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2)
c("volume", "create", "old", "--size", "16MiB"), c.fill("old", "old")
if forces:
    c.kill("ctl2"), time.sleep(1)
else:
    c("down"), copy_logs(parts, ROOT / "earlier", REPLICAS), c.up(), need(c.healthy(), "a healthy rack")
c("volume", "create", "new", "--size", "16MiB"), c.fill("new", "new")
c.kill("ctl0", "ctl1") if forces else c("down")
whole = REPLICAS[:2] if forces else REPLICAS
copy_logs(parts, ROOT / "whole", whole)
if CONTROL:
    pass
elif forces:
    c("start", "ctl2", "--no-wait"), time.sleep(1)
    for name in ("ctl0", "ctl1"):
        c.show("controller", "replace", name, "--force")
    c.accept_loss()
    time.sleep(6)
else:
    copy_logs(ROOT / "earlier", parts, REPLICAS)
    for _ in range(int(os.environ.get("STARTS", "1"))):
        c.attempt("down"), c.up_and_accept(), need(c.healthy(), "a healthy rack")
        for _ in range(4):
            c.reads("old")
        time.sleep(4)
c.attempt("down"), copy_logs(ROOT / "whole", parts, whole)
c.up_and_accept(), wait(lambda: c.named("volumes", "new")["state"] == "healthy", 15)
got = c.reads("new") if c.named("volumes", "new")["state"] != "unavailable" else "unavailable"
verdict(got != {"new": 256}, f"with the whole log back, the flushed volume is {got}")
