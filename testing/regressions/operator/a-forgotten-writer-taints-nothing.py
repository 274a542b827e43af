#!/usr/bin/python3
# id: manage-8
"""A task writes half of its output to a taintable region. A forced recovery forgets the task's admission, and the task
then crashes. The region is `healthy`, and serves the half-written output.
CONTROL=1 keeps the surviving replica up to date, so nothing is forgotten."""

import json
import shutil

from harness import CONTROL, need, on_exit, verdict
from regressions.operator.area import ROOT, Cluster, wait

c, ready, go = Cluster(), ROOT / "ready", ROOT / "go"


def has_applied_everything():
    replicas = json.loads(c.attempt("controller", "list", "--json").stdout or "[]")
    applied = [rack["applied"] for replica in replicas for rack in replica["racks"]]
    return len(applied) == 3 and len(set(applied)) == 1


def state():
    return next(
        (it["state"] for it in json.loads(c.attempt("status", "--json").stdout or "{}").get("regions", [])), None
    )


c.up("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 1)
c("region", "create", "out", "--size", "8MiB", "--fate", "tainted")
need(wait(has_applied_everything), "a replica lags")
if not CONTROL:
    c.kill("ctl2")
    need(wait(lambda: c.attempt("tenant", "set", "any", "--tasks", 1).returncode == 0), "no replica leads")
script = f"echo half 1<> {ROOT}/out && : > {ready}; until [ -e {go} ]; do sleep 0.1; done; kill -9 $$"
for _ in range(3):
    writer = c.spawn(
        "run", "--fate", "tainted", "--local", "16MiB", "--map", f"out:{ROOT}/out", "--", "sh", "-c", script
    )
    on_exit(writer.kill)
    wait(lambda task=writer: ready.exists() or task.poll() is not None)
    if ready.exists():
        break
    writer.kill()
    print("the program did not write:", writer.communicate()[0])
need(ready.exists(), "the program did not write")
need(not CONTROL or wait(has_applied_everything), "a replica lags")

c.kill("ctl0", "ctl1", "ctl2", *globals().get("ALSO_KILLED", []))  # manage-8b sets it.
for name in ("ctl0", "ctl1"):
    shutil.rmtree(c.dir / "parts" / name)
c.force_when_asked()
c.up_and_accept()
go.touch()
need(writer.wait(60) != 0, "the program did not crash")
if wait(lambda: state() == "tainted", 5):
    verdict(False, "the region is tainted")
got = c.reads("out", 1)
verdict(got == {"garbage": 1}, f"the region is {state()}, and its half-written page reads as {got}")
