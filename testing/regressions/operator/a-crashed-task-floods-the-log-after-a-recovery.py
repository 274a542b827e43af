#!/usr/bin/python3
# id: ninth-1
"""An export crashes while no switch runs, so its declaration waits. After a forced recovery its processor blade commits
commands without a pause, until a switch is back. CONTROL=1 leaves the export alive."""

import json
import os
import shutil
import signal
import time

from harness import CONTROL, need, verdict
from regressions.operator.area import Cluster, wait

c, replicas = Cluster(), ("ctl0", "ctl1", "ctl2")


def applied():
    listed = json.loads(c.attempt("controller", "list", "--json").stdout or "[]")
    return [rack["applied"] or 0 for replica in listed for rack in replica["racks"]]


def settled():
    found = applied()
    return found[0] if len(found) == 3 and len(set(found)) == 1 else None


def export_pid():
    return next((it["pid"] for it in json.loads(c.attempt("status", "--json").stdout or "{}").get("tasks", [])), None)


c.up("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1)
c("volume", "create", "data", "--size", "8MiB"), c("export", "data")
pid = need(wait(export_pid), "the export has no process")
c.kill("r0-switch0", "r0-switch1")
if not CONTROL:
    os.kill(pid, signal.SIGKILL)
    time.sleep(1)  # The crash is committed.
need(wait(settled), "a replica lags")

c.kill(*replicas)
for name in replicas[:2]:
    shutil.rmtree(c.dir / "parts" / name)
c.force_when_asked()
c("start", *replicas)
need(wait(lambda: c.attempt("tenant", "set", "any", "--tasks", 1).returncode == 0), "no replica leads")
before = max(need(wait(applied), "no replica answers"))
time.sleep(4)
commits = max(need(wait(applied), "no replica answers")) - before
verdict(commits > 100, f"an idle rack committed {commits} entries in 4 s")
