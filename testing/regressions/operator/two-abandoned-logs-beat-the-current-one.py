#!/usr/bin/python3
# id: controller-15
# variants: THEN=replace
"""After the cluster has gone back to Monday's backup, two replicas' folders from Tuesday's overwrite the current log.

The replicas must wait, and the current log must survive. Then the right folders are put back, or with THEN=replace the
wrong ones are set aside. CONTROL=1 leaves out the going back, so that Tuesday's folders are ordinary earlier ones.
"""

import os
import shutil
import subprocess

from harness import CONTROL, need, verdict
from regressions.operator.area import ROOT, Cluster, wait

c, WRONG = Cluster(), ["ctl0", "ctl1"]


def copy(source, target):
    shutil.rmtree(target, ignore_errors=True)
    subprocess.run(["cp", "-a", source, target], check=True)


def restore(day):
    for name in WRONG:
        copy(ROOT / day / "parts" / name, c.dir / "parts" / name)


c.up("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2)
c("down"), copy(c.dir, ROOT / "monday")
for _ in range(3):
    c.up(), c("down")
copy(c.dir, ROOT / "tuesday")
CONTROL or copy(ROOT / "monday", c.dir)
c.up(), need(c.healthy(), "a healthy rack")
c("volume", "create", "w", "--size", "16MiB"), c.fill("w", "wednesday")
c("down"), copy(c.dir, ROOT / "wednesday"), restore("tuesday")
c.attempt("start", "ctl0", "ctl1", "ctl2", "--no-wait")
said = lambda: c.attempt("controller", "list").stdout
need(wait(lambda: " leader " in said() or "gone different ways" in said(), 20), "a leader or a refusal")
if " leader " not in said():
    if os.environ.get("THEN") == "replace":
        for name in WRONG:
            c.show("controller", "replace", name, "--force")
    else:
        c("down"), restore("wednesday")
c.attempt("up", "--detach", "--wait", "15s")
got = c.reads("w") if any(it["name"] == "w" for it in c.status()["volumes"]) else "forgotten"
verdict(got != {"wednesday": 256}, f"the flushed volume is {got}")
