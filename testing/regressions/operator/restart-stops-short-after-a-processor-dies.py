#!/usr/bin/python3
# id: late-4
"""A processor blade dies while `restart` of two blades stops its tasks. The second blade is never restarted.

The manual says that `restart` finishes its work, and then exits with 1. CONTROL=1 does not kill the blade.
"""

import signal
import time

from harness import CONTROL, need, verdict
from regressions.operator.area import ROOT, Cluster, wait

c = Cluster()
c.up("--processors", 2, "--memory", 2, "--storage", 0, "--pipelines", 2)
await_go = f"until [ -e {ROOT}/go ]; do sleep 0.1; done"
script = f"trap ': > {ROOT}/stopping; {await_go}; exit 0' TERM; : > {ROOT}/ready; {await_go}"
c("run", "--detach", "--local", "16MiB", "--on", "r0-proc0", "--", "sh", "-c", script)
need(wait((ROOT / "ready").exists), "the program did not start")
before = c.pids()["r0-proc1"]

restart = c.spawn("restart", "--end-tasks", "r0-proc0", "r0-proc1")
need(wait((ROOT / "stopping").exists), "the program got no SIGTERM")
time.sleep(1)
CONTROL or c.signal(signal.SIGKILL, "r0-proc0")
(ROOT / "go").touch()
said = restart.communicate(timeout=150)[0].strip()
verdict(c.pids()["r0-proc1"] == before, f"restart exited with {restart.returncode}: {said!r}")
