"""`up --racks 2` is killed while it waits for the new rack, and is not run again. The rack must have the quotas and the
revocations once it serves. A replica is paused meanwhile, so that `up` is still waiting. CONTROL=1 lets it finish.
"""

import json
import os
import signal

from harness import CONTROL, need, verdict
from regressions.operator.area import ROOT, Cluster, wait

c, key = Cluster(), ROOT / "al.key"
c.up("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2)
c("credentials", "--tenant", "al", "--out", key), c("credentials", "--tenant", "al", "--revoke")
c("tenant", "set", "al", "--storage", "10MiB")

c.signal(signal.SIGSTOP, "ctl2")
up = c.spawn("up", "--detach", "--racks", 2)
need(wait(lambda: sum(name.startswith("r1-") for name in c.pids()) == 7, 30, 0.01), "the new rack did not start")
if not CONTROL:
    up.kill()
c.signal(signal.SIGCONT, "ctl2")
up.wait(100)


def is_whole():
    status = json.loads(c.attempt("status", "--json").stdout or '{"parts": []}')
    live = [it for it in status["parts"] if it["name"].startswith("r1-") and it["state"] == "live"]
    return len(live) == 7 and all(rack["serving"] for rack in status["racks"])


need(wait(is_whole), "the new rack does not serve")
made = c.show("volume", "create", "big", "--size", "1GiB", "--tenant", "al", "--rack", 1).returncode == 0
env = os.environ | {"FATEWIRE_CREDENTIALS": str(key)}
ran = c.show("run", "--rack", 1, "--local", "16MiB", "--", "true", env=env).returncode == 0
verdict(made or ran, f"1 GiB was made under a quota of 10 MiB: {made}; a revoked key ran a task: {ran}")
