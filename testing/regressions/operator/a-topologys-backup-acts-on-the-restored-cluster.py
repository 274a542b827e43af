#!/usr/bin/python3
# id: steward-8
"""A host of a topology is restored from a backup. Then a command is given in the backup's folder.

It is not refused, and deletes the restored cluster's volume. CONTROL=1 does not restore the folder.
"""

from harness import CONTROL, own_network, verdict
from regressions.operator.area import ROOT, Cluster, Solo, sh

own_network()
live, backup = Solo(), Cluster("backup")
live.describe()
live(*live.up_argv)
live("volume", "create", "data", "--size", "1MiB")
live("down")
sh("cp", "-a", live.dir, backup.dir)
if not CONTROL:
    live.dir.rename(ROOT / "before")
    sh("cp", "-a", backup.dir, live.dir)
live(*live.up_argv)
live.fill("data", "new")
backup.show("volume", "delete", "data")
left = live.reads("data")
verdict(left != {"new": 256}, f"after a command in the backup, the live volume reads as {left}")
