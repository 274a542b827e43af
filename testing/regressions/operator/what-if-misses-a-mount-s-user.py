#!/usr/bin/python3
# variants: MODE=tenant
"""A program fails with a mount of another rack. `what-if` must list it and its group, and `restart` must refuse.

With MODE=tenant it is another tenant's, and its `--map` file lies on the mount. CONTROL=1 has one rack and one tenant."""

import json

from harness import CONTROL, MODE, need, own_mounts, verdict
from regressions.operator.area import ROOT, Cluster, wait

own_mounts()
c, data = Cluster(), ROOT / "data"
c.up("--racks", 2, "--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1)
c("volume", "create", "data", "--size", "32MiB")
c("volume", "mount", "data", data, "--on", "r0-proc0")
where = ["--rack", 0] if CONTROL else ["--rack", 0, "--tenant", "alice"] if MODE else ["--rack", 1]
processor = f"r{where[1]}-proc1"
c("region", "create", "board", "--size", "1MiB", *where)
task = "run", "--detach", "--local", "16MiB", "--on", processor, "--group", "pair", *where
c(*task, "--name", "mate", "--", "sleep", 999)
c(*task, "--name", "user", *(["--map", f"board:{data}/board"] if MODE else []), "--", "sh", "-c", f"echo > {data}/file; exec sleep 999")
need(wait((data / "file").exists), "the program did not start")
listed = json.loads(c("what-if", "r0-proc0", "--json"))["tasks"]
restart = c.show("restart", "--end-tasks", "r0-proc0")
verdict(not {"user", "mate"} <= set(listed) or restart.returncode == 0, f"`what-if` listed {listed}, and `restart` gave {restart.returncode}")
