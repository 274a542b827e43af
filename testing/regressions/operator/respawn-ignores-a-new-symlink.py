#!/usr/bin/python3
# id: tools-8
"""The service's binary is a symbolic link, and an upgrade points it at a new release. `restart --all` succeeds, and every part runs the old one.

Once the old release is deleted, no part that exits comes back. CONTROL=1 installs plain files.
"""

import os
import shutil

from harness import CONTROL, FATEWIRE, need, on_exit, verdict
from regressions.operator.area import ROOT, Cluster, wait

path = ROOT / "fatewire"
for release in "12":
    (ROOT / release).mkdir(), shutil.copy(shutil.which(FATEWIRE), ROOT / release / "fatewire")


def install(release):
    path.unlink(missing_ok=True)
    (os.link if CONTROL else os.symlink)(ROOT / release / "fatewire", path)


install("1")
c = Cluster(binary=str(path))
service = c.spawn("up", "--respawn", "--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2)
on_exit(service.kill)
need(wait(lambda: (c.dir / "locks/.service").exists()) and c.healthy(), "the service did not start")
install("2")
need(c.show("restart", "--all").returncode == 0, "restart")
old = [name for name, pid in c.pids().items() if not os.path.samefile(f"/proc/{pid}/exe", path)]
shutil.rmtree(ROOT / "1")
c.kill("r0-mem0")
back = wait(lambda: "r0-mem0" in c.pids(), 6)
verdict(
    old or not back,
    f"{len(old)} parts run the old release; a killed part {'came back' if back else 'did not come back'}",
)
