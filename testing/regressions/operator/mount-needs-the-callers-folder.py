#!/usr/bin/python3
# id: tools-21
"""A mount with `restart = true` and an absolute path is made from a temporary folder, as by an installer. After `down` and `up` it cannot start.

CONTROL=1 keeps the folder.
"""

import os

from harness import CONTROL, own_mounts, verdict
from regressions.operator.area import ROOT, Cluster, wait

own_mounts()
c = Cluster()
c.up("--processors", 1, "--memory", 0, "--storage", 2, "--pipelines", 1)
(ROOT / "setup").mkdir(), (ROOT / "spec.toml").write_text("[class.service]\nrestart = true\n")
c("fate", "apply", ROOT / "spec.toml"), c("volume", "create", "v", "--size", "64MiB")
c("volume", "mount", "v", ROOT / "data", "--fate", "service", "--name", "m", cwd=ROOT / "setup")
CONTROL or (ROOT / "setup").rmdir()
c("down"), c.up()
back = wait(lambda: os.path.ismount(ROOT / "data"), 8)
verdict(not back, "the mount is back" if back else c("logs", "m").splitlines()[-1])
