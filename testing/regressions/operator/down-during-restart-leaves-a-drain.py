#!/usr/bin/python3
# id: services-2
"""`down` begins while `restart` waits for a processor blade's program to stop. After `up` the blade is still drained.

CONTROL=1 runs `down` after the restart.
"""

import time

from harness import CONTROL, need, verdict
from regressions.operator.area import ROOT, Cluster, wait

c = Cluster()
c.up("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 2)
await_go = f"until [ -e {ROOT}/go ]; do sleep 0.1; done"
script = f"trap ': > {ROOT}/stopping; {await_go}; exit 0' TERM; : > {ROOT}/ready; {await_go}"
c("run", "--detach", "--local", "16MiB", "--", "sh", "-c", script)
need(wait((ROOT / "ready").exists), "the program did not start")

restart = c.spawn("restart", "--end-tasks", "r0-proc0")
need(wait((ROOT / "stopping").exists), "the program got no SIGTERM")
down = None if CONTROL else c.spawn("down")
time.sleep(1)
(ROOT / "go").touch()
said = restart.communicate(timeout=150)[0].strip()
need((down or c.spawn("down")).wait(100) == 0, "down failed")
c.up()
verdict(c.named("parts", "r0-proc0")["drained"], f"restart exited with {restart.returncode}: {said!r}")
