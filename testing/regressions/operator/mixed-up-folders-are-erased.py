#!/usr/bin/python3
# id: operator-3
# variants: MODE=log MODE=force
"""One start with storage blades' folders under each other's names erases every copy of the volumes.

The folders are then put back, as `status` advises. CONTROL=1 mixes them up and puts them back without a start between.
MODE=log shows the same with the controller's logs: a volume is moved after a backup, and only the logs are restored
for one start. Putting the newer logs back does not help. MODE=force shows it with `controller replace --force` from a
replica that missed the move; the logs that it set aside are then put back.
"""

import os
import shutil
import time

from harness import CONTROL, need, verdict
from regressions.operator.area import ROOT, Cluster, wait

c = Cluster()
c.up("--processors", 1, "--memory", 2, "--storage", 4, "--pipelines", 2)
c("volume", "create", "a", "--size", "16MiB", "--on", "r0-disk0,r0-disk1")
c("volume", "create", "b", "--size", "16MiB", "--on", "r0-disk2,r0-disk3")
c.fill("a", "A"), c.fill("b", "B")
parts = c.dir / "parts"
if os.environ.get("MODE") == "force":
    c.kill("ctl2"), time.sleep(1)
    c("drain", "r0-disk0"), c("drain", "r0-disk1"), time.sleep(3), c.kill("ctl0", "ctl1")
    for name in ("ctl0", "ctl1"):
        shutil.copytree(parts / name, ROOT / name)
    if not CONTROL:
        c("start", "ctl2", "--no-wait"), time.sleep(1)
        (
            c.show("controller", "replace", "ctl0", "--force"),
            c.show("controller", "replace", "ctl1", "--force"),
            time.sleep(5),
        )
        c.accept_loss(), c.show("volume", "list")
    c("down"), shutil.rmtree(parts / "ctl2")
    for name in ("ctl0", "ctl1"):
        shutil.rmtree(parts / name), (ROOT / name).rename(parts / name)
    c.up_and_accept(), wait(lambda: c.named("volumes", "a")["state"] == "healthy", 15), c.show("volume", "list")
    got = c.reads("a") if c.named("volumes", "a")["state"] != "unavailable" else "unavailable"
    verdict(got != {"A": 256}, f"with the whole log back, the volume that was flushed before any of this is {got}")
c("down")
pairs = [(parts / f"r0-disk{x}", parts / f"r0-disk{x + 2}") for x in (0, 1)]
if os.environ.get("MODE") == "log":
    pairs = [(parts / f"ctl{n}", ROOT / f"ctl{n}") for n in range(3)]
    for live, backup in pairs:
        shutil.copytree(live, backup)
    c.up(), need(c.healthy(), "a healthy rack")
    c("drain", "r0-disk0"), c("drain", "r0-disk1"), time.sleep(3), c("down")


def swap():
    for one, other in pairs:
        one.rename(parts / "spare"), other.rename(one), (parts / "spare").rename(other)


swap()
if not CONTROL:
    c.show("up", "--detach", "--wait", "15s")
    c.accept_loss(), time.sleep(5)
    c.show("volume", "list")
    c("down")
swap()
c.up_and_accept()
wait(lambda: all(v["state"] == "healthy" for v in c.status()["volumes"]), 15)
c.show("volume", "list")
got = [c.reads(name) if c.named("volumes", name)["state"] != "unavailable" else "unavailable" for name in "ab"]
verdict(
    got != [{"A": 256}, {"B": 256}], f"15 s after a start with every folder back in its place, the volumes are {got}"
)
