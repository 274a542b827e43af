#!/usr/bin/python3
# id: upkeep-8
# variants: MODE=independent
"""`restart` of a mount's processor blade fails a task on another blade, whose `--map` path is on that mount. It does not
refuse, and `what-if` does not list the task.

The task is another tenant's, or with MODE=independent has that class. CONTROL=1 leaves out both."""

import json

from harness import CONTROL, MODE, need, verdict
from regressions.operator.area import ROOT, Cluster, wait

c, data = Cluster(), ROOT / "data"
c.up("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1)
tenant = [] if CONTROL or MODE else ["--tenant", "alice"]
fate = ["--fate", MODE] if MODE and not CONTROL else []
data.mkdir()
c("volume", "create", "data", "--size", "32MiB")
c("volume", "mount", "data", data, "--on", "r0-proc0")
c("region", "create", "board", "--size", "1MiB", *tenant)
task = ["--local", "16MiB", "--on", "r0-proc1", "--name", "user", "--map", f"board:{data}/board", *tenant, *fate]
if (started := c.show("run", "--detach", *task, "--", "sleep", 999)).returncode:
    need(tenant and "not its tenant's" in started.stderr, started.stderr)
    verdict(False, "the task was refused")
listed = json.loads(c("what-if", "r0-proc0", "--json"))["tasks"]
if c.show("restart", "--end-tasks", "r0-proc0").returncode:
    verdict(False, "`restart` refused")
failed = wait(lambda: c.named("tasks", "user")["state"] != "running", 5)
verdict(failed, f"`what-if` listed {listed}, and the task's cause is: {c.named('tasks', 'user')['cause']}")
