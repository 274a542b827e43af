#!/usr/bin/python3
"""A program whose class depends on nothing still fails with a mount that holds its `--map` file. `what-if` must list it and its
group, and `restart` must refuse. CONTROL=1 gives it the default class."""

import json

from harness import CONTROL, need, own_mounts, verdict
from regressions.operator.area import ROOT, Cluster, wait

own_mounts()
c, data = Cluster(), ROOT / "data"
c.up("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1)
c("volume", "create", "data", "--size", "32MiB")
c("volume", "mount", "data", data, "--on", "r0-proc0")
c("region", "create", "board", "--size", "1MiB")
task = "run", "--detach", "--local", "16MiB", "--on", "r0-proc1", "--group", "pair"
c(*task, "--name", "mate", "--", "sleep", 999)
fate = [] if CONTROL else ["--fate", "independent"]
c(*task, *fate, "--name", "user", "--map", f"board:{data}/board", "--", "sh", "-c", f"echo > {data}/file; exec sleep 999")
need(wait((data / "file").exists), "the program did not start")
listed = json.loads(c("what-if", "r0-proc0", "--json"))["tasks"]
restart = c.show("restart", "--end-tasks", "r0-proc0")
verdict(not {"user", "mate"} <= set(listed) or restart.returncode == 0, f"`what-if` listed {listed}, and `restart` gave {restart.returncode}")
