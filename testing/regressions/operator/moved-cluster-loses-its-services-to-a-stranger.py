#!/usr/bin/python3
# id: late-5
"""A stopped cluster moves to another disk, and a new, unrelated cluster is made at its old path.

The moved one then takes itself for a copy: `up` removes its services for good, and replaces its secret.
CONTROL=1 makes no new cluster.
"""

import shutil

from harness import CONTROL, need, verdict
from regressions.operator.area import ROOT, Cluster, sh, wait

shape = ("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 1)
first, moved = Cluster("first"), Cluster("moved")
first.up(*shape)
(ROOT / "spec.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
first("fate", "apply", ROOT / "spec.toml")
first("run", "--detach", "--name", "web", "--fate", "service", "--local", "16MiB", "--", "sleep", 1000)
first("down")
# This is what `mv` does between file systems.
sh("cp", "-a", first.dir, moved.dir)
shutil.rmtree(first.dir)
if not CONTROL:
    first.up(*shape), first("down")
said = moved.attempt("up", "--detach")
need(said.returncode == 0, f"up failed: {said.stderr}")
runs = wait(lambda: any(it["name"] == "web" and it["state"] == "running" for it in moved.status()["tasks"]), 10)
verdict(not runs, f"the service {'runs' if runs else 'is gone'}; up said {said.stderr.strip()!r}")
