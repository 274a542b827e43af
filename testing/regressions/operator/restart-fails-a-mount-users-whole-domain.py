#!/usr/bin/python3
# id: admin-12
"""A service on r0-proc1 uses a mount on r0-proc0. Both have `restart = true`, so `restart r0-proc0` goes ahead.

The service fails with the mount. That taints the region which it wrote, and ends its group mate, which is on another
processor too and does not start again. `restart` exits with 0.
It holds if the restart is refused, or costs neither. CONTROL=1 puts the service on r0-proc0, where it ends cleanly.
"""

import json

from harness import CONTROL, need, own_mounts, verdict
from regressions.operator.area import ROOT, Cluster, wait

own_mounts()
c, data, board = Cluster(), ROOT / "data", ROOT / "board"
c.up("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 2)
(ROOT / "spec.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
c("fate", "apply", ROOT / "spec.toml")
c("region", "create", "board", "--size", "1MiB", "--fate", "tainted")
c("volume", "create", "data", "--size", "64MiB")
c("volume", "mount", "data", data, "--fate", "service", "--on", "r0-proc0")
run = ["run", "--detach", "--local", "16MiB", "--group", "g"]
c(*run, "--name", "job", "--on", "r0-proc1", "--", "sleep", 1000)
where = ["--on", "r0-proc0" if CONTROL else "r0-proc1", "--map", f"board:{board}"]
script = f"echo x > {board}; : > {data}/ready; exec sleep 1000"
c(*run, "--name", "db", "--fate", "service", *where, "--", "sh", "-c", script)
need(wait((data / "ready").exists), "the service did not start")
need(wait(lambda: "db" in json.loads(c("what-if", "r0-proc0", "--json"))["tasks"]), "the service uses no mount")

done = c.show("restart", "--end-tasks", "r0-proc0")
wait(lambda: c.named("tasks", "job")["state"] != "running", 2)
job, region = c.named("tasks", "job"), c.named("regions", "board")
verdict(
    (job["state"], region["state"]) != ("running", "healthy"),
    f"restart exited with {done.returncode}; the job is {job['state']} ({job['cause']}), the region {region['state']}",
)
