#!/usr/bin/python3
# id: late-8
"""`restart` begins while `down` waits for a program. Once `down` has succeeded, it starts its part in the stopped cluster.

CONTROL=1 runs no `restart`.
"""

import time

from harness import CONTROL, need, on_exit, verdict
from regressions.operator.area import ROOT, Cluster, wait

c = Cluster()
c.up("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 2)
await_go = f"until [ -e {ROOT}/go ]; do sleep 0.1; done"
script = f"trap ': > {ROOT}/stopping; {await_go}; exit 0' TERM; : > {ROOT}/ready; {await_go}"
c("run", "--detach", "--local", "16MiB", "--", "sh", "-c", script)
need(wait((ROOT / "ready").exists), "the program did not start")

down = c.spawn("down")
need(wait((ROOT / "stopping").exists), "the program got no SIGTERM")
restart = None if CONTROL else c.spawn("restart", "r0-mem0")
if restart:
    on_exit(restart.kill)
    time.sleep(1)
(ROOT / "go").touch()
need(down.wait(100) == 0, "down failed")
left = wait(c.pids, 3)
verdict(left, f"after down, these parts run: {sorted(left)}")
