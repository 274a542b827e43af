#!/usr/bin/python3
# id: manage-6
# variants: MODE=service
"""A detached job that does not restart runs to its end. A forced recovery forgets that end, and the job runs a second time,
though the log that is left shows that it had started.

With MODE=service it is a service that has crashed and started again. The repeated first start finds its name taken, and
the service is then dropped for good. Each is one side of a race with the end of the old task's row.
CONTROL=1 keeps the surviving replica up to date, so nothing is forgotten.
"""

import json
import os
import shutil
import signal
import time
from pathlib import Path

from harness import CONTROL, MODE, need, verdict
from regressions.operator.area import ROOT, Cluster, wait

c, starts, go, spec = Cluster(), ROOT / "starts", ROOT / "go", ROOT / "spec.toml"


def has_applied_everything():
    replicas = json.loads(c.attempt("controller", "list", "--json").stdout or "[]")
    applied = [rack["applied"] for replica in replicas for rack in replica["racks"]]
    return len(applied) == 3 and len(set(applied)) == 1


def is_in(state):
    tasks = json.loads(c.attempt("status", "--json").stdout or "{}").get("tasks", [])
    return any(it["state"] == state and (state != "running" or it["pid"]) for it in tasks)


def pids():
    return starts.read_text().split() if starts.exists() else []


c.up("--processors", 2, "--memory", 2, "--storage", 0, "--pipelines", 1)
spec.write_text(f"version = 1\n[class.own]\nrestart = {str(MODE == 'service').lower()}\n")
c("fate", "apply", spec)
script = f"echo $$ >> {starts}; until [ -e {go} ]; do sleep 0.1; done"
c("run", "--detach", "--name", "job", "--fate", "own", "--local", "16MiB", "--", "sh", "-c", script)
need(wait(pids), "the program did not start")
need(wait(has_applied_everything), "a replica lags")
if not CONTROL:
    c.kill("ctl2")
if MODE == "service":
    os.kill(int(pids()[0]), signal.SIGKILL)
    need(wait(lambda: len(pids()) > 1 and is_in("running")), "the service did not start again")
else:
    go.touch()
    need(wait(lambda: is_in("exited")), "the job did not end")
time.sleep(1)  # The processor blade forgets the first attempt.
need(not CONTROL or wait(has_applied_everything), "a replica lags")

c.kill("ctl0", "ctl1", "ctl2")
for name in ("ctl0", "ctl1"):
    shutil.rmtree(c.dir / "parts" / name)
c.force_when_asked()
c.up_and_accept()
if MODE == "service":
    time.sleep(3)
    is_back = wait(lambda: is_in("running") and Path(f"/proc/{pids()[-1]}").exists(), 10)
    print(c.attempt("status").stdout.split("\nPART")[0], c.attempt("logs", "job").stdout)
    verdict(not is_back, "the service runs" if is_back else "the service is down for good")
wait(lambda: len(pids()) > 1, 6)
verdict(len(pids()) > 1, f"runs of the job: {len(pids())}")
