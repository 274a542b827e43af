#!/usr/bin/python3
# id: tools-24
"""One tenant's volume is mounted, and another's service keeps its files there. Both have `restart = true`.

After `down` and `up` the service does not wait for the mount, and writes to the folder beneath, which the mount then hides.
CONTROL=1 gives both one tenant.
"""

import os
import time

from harness import CONTROL, need, own_mounts, verdict
from regressions.operator.area import ROOT, Cluster, wait

own_mounts()
c = Cluster()
c.up("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1)
(ROOT / "spec.toml").write_text("[class.service]\nrestart = true\n"), c("fate", "apply", ROOT / "spec.toml")
c("tenant", "user", "other", "root")
data = ROOT / "data"
(
    c("volume", "create", "data", "--size", "64MiB", "--tenant", "other"),
    c("volume", "mount", "data", data, "--tenant", "other", "--fate", "service"),
)
body = f"echo start >> {data}/log && sync {data}/log && echo start >> {ROOT}/confirmed; exec sleep 1000"
c("run", "--detach", "--local", "16MiB", "--fate", "service", *["--tenant", "other"] * CONTROL, "--", "sh", "-c", body)
lines = lambda path: len(path.read_text().splitlines()) if path.exists() else 0
for cycle in range(1, 9):
    need(
        wait(lambda cycle=cycle: lines(ROOT / "confirmed") >= cycle and os.path.ismount(data)) and c.healthy(),
        "the service did not start",
    )
    if lines(data / "log") < cycle:
        verdict(
            True, f"{cycle} lines were synced, and the volume has {lines(data / 'log')}; {c('status').splitlines()[:2]}"
        )
    time.sleep(0.3)
    c("down"), c.up()
verdict(False, "every synced line is on the volume")
