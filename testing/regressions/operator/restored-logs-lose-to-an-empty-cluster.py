#!/usr/bin/python3
# id: tools-3
# variants: MODE=one
"""The replicas' folders are missing for two starts, so an empty cluster forms. Then two of the three real logs are put back.

The empty cluster's log wins and overwrites both. CONTROL=1 also removes the third replica's new log.
MODE=one puts only one log back ("restoring a log brings them back", docs/controller.md).
"""

import shutil

from harness import CONTROL, MODE, verdict
from regressions.operator.area import ROOT, Cluster

c = Cluster()
c.up("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2)
c("volume", "create", "v", "--size", "8MiB"), c.fill("v", "mine"), c("down")
folders = [c.dir / "parts" / f"ctl{n}" for n in range(3)]
for folder in folders:
    folder.rename(ROOT / folder.name)
for _ in range(2):
    c.attempt("up", "--detach", "--wait", "10s"), c("down")
back = folders[: 1 if MODE == "one" else 2]
for folder in folders if CONTROL else back:
    shutil.rmtree(folder, ignore_errors=True)
for folder in back:
    (ROOT / folder.name).rename(folder)
if c.show("up", "--detach", "--wait", "15s").returncode:
    verdict(False, "up refused to mix the logs of two clusters")
print(c("status").splitlines()[0])
if c.reads("v") == {"mine": 256}:
    verdict(False, "the volume is back")
c("down")
for folder in folders[len(back) :]:
    shutil.rmtree(folder)
c.up()
verdict(
    True, f"the volume is forgotten, and with only the restored folders left the volumes are {c.status()['volumes']}"
)
