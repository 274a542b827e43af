#!/usr/bin/python3
# id: manage-2
"""A service starts again on another processor blade, and a forced recovery forgets that. The rack then orders the same
start once more. The blade stops the forgotten one and never makes the new one, so the service stays down for good.

The program takes a while to obey SIGTERM. CONTROL=1 keeps the surviving replica up to date, so nothing is forgotten.
"""

import json
import shutil

from harness import CONTROL, need, verdict
from regressions.operator.area import ROOT, Cluster, wait

c, starts, spec = Cluster(), ROOT / "starts", ROOT / "spec.toml"


def has_applied_everything():
    replicas = json.loads(c.attempt("controller", "list", "--json").stdout or "[]")
    applied = [rack["applied"] for replica in replicas for rack in replica["racks"]]
    return len(applied) == 3 and len(set(applied)) == 1


def is_running_on(*blades):
    tasks = json.loads(c.attempt("status", "--json").stdout or "{}").get("tasks", [])
    return any(it["state"] == "running" and it["processor"] in blades and it["pid"] for it in tasks)


c.up("--processors", 2, "--memory", 2, "--storage", 0, "--pipelines", 1)
spec.write_text("version = 1\n[class.service]\nrestart = true\n")
c("fate", "apply", spec)
script = f"trap 'sleep 4; exit' TERM; echo >> {starts}; while sleep 0.2; do :; done"
c(
    "run",
    "--detach",
    "--name",
    "web",
    "--fate",
    "service",
    "--local",
    "16MiB",
    "--on",
    "r0-proc0",
    "--",
    "sh",
    "-c",
    script,
)
need(wait(starts.exists), "the service did not start")
need(wait(has_applied_everything), "a replica lags")
if not CONTROL:
    c.kill("ctl2")
c.kill("r0-proc0")
need(
    wait(lambda: is_running_on("r0-proc1") and len(starts.read_text()) > 1),
    "the service did not start again",
)
need(not CONTROL or wait(has_applied_everything), "a replica lags")

c.kill("ctl0", "ctl1", "ctl2")
for name in ("ctl0", "ctl1"):
    shutil.rmtree(c.dir / "parts" / name)
c.force_when_asked()
c.up_and_accept()
is_back = wait(
    lambda: (CONTROL or len(starts.read_text()) > 2) and is_running_on("r0-proc0", "r0-proc1"),
    15,
)
print(c.attempt("status").stdout.split("\nPART")[0])
verdict(
    not is_back,
    "the service runs" if is_back else "the service is down, with two live processor blades",
)
