#!/usr/bin/python3
"""A program locks a mapped file, and a forced recovery forgets that. It runs on, and another task gets the same lock.

The first must keep its lock, or fail. CONTROL=1 keeps the surviving replica up to date, so nothing is forgotten.
"""

import json
import shutil

from harness import CONTROL, need, on_exit, own_mounts, verdict
from regressions.operator.area import ROOT, Cluster, wait

own_mounts()
c, file, go, ticks = Cluster(), ROOT / "board", ROOT / "go", ROOT / "ticks"
RUN = "run", "--local", "16MiB", "--map", f"board:{file}"


def has_applied_everything():
    replicas = json.loads(c.attempt("controller", "list", "--json").stdout or "[]")
    applied = [rack["applied"] for replica in replicas for rack in replica["racks"]]
    return len(applied) == 3 and len(set(applied)) == 1


c.up("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 1)
c("region", "create", "board", "--size", "1MiB")
script = f"""exec 9<> {file}; touch {ticks}; until [ -e {go} ]; do sleep 0.05; done
flock 9; while echo 1<> {file}; do echo >> {ticks}; sleep 0.1; done"""
holder = c.spawn(*RUN, "--", "bash", "-c", script)
on_exit(holder.kill)
need(wait(ticks.exists), "the program did not start")
need(wait(has_applied_everything), "a replica lags")
if not CONTROL:
    c.kill("ctl2")
    need(wait(lambda: c.attempt("tenant", "set", "any", "--tasks", 1).returncode == 0), "no replica leads")
go.touch()
need(wait(ticks.read_text), "the program did not get its lock")
need(not CONTROL or wait(has_applied_everything), "a replica lags")

c.kill("ctl0", "ctl1", "ctl2")
for name in ("ctl0", "ctl1"):
    shutil.rmtree(c.dir / "parts" / name)
c.force_when_asked()
c.up_and_accept()
c.attempt("region", "untaint", "board")
need(c.healthy(), "the rack did not come back")
# The second task succeeds only if the first writes while the second has the lock.
script = f'before=$(wc -l < {ticks}); sleep 1; [ "$(wc -l < {ticks})" -gt $((before + 1)) ]'
both = c.attempt(*RUN, "--", "flock", "--nonblock", file, "sh", "-c", script).returncode == 0
verdict(both, "two tasks have the exclusive lock" if both else "only one task has the lock")
