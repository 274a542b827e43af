#!/usr/bin/python3
# id: sixth-4
"""As upkeep-8, but with `--all`. It must restart the user's processor blade before the mount's. It takes them by name, and
so refuses the mount's after it has restarted every other kind of part. CONTROL=1 gives the task the default class."""

from harness import CONTROL, need, verdict
from regressions.operator.area import ROOT, Cluster

c, data = Cluster(), ROOT / "data"
c.up("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1)
fate = [] if CONTROL else ["--fate", "independent"]
c("volume", "create", "data", "--size", "32MiB")
c("volume", "mount", "data", data, "--on", "r0-proc0")
c("region", "create", "board", "--size", "1MiB")
task = ["--local", "16MiB", "--on", "r0-proc1", "--name", "user", "--map", f"board:{data}/board", *fate]
c("run", "--detach", *task, "--", "sleep", 999)
done = c.show("restart", "--end-tasks", "--all")
need(done.returncode == 0 or "uses the file system" in done.stderr, "`restart` failed for another reason")
state = c.named("tasks", "user")["state"]
verdict((done.returncode, state) != (0, "exited"), f"`restart --all` gave {done.returncode}, and the task is {state}")
