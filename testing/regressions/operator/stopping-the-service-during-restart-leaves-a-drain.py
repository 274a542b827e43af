#!/usr/bin/python3
# id: late-7
# variants: MODE=respawn
"""`up` in the foreground gets SIGTERM while `restart` waits for a program to stop. After `up` the blade is still drained.

With MODE=respawn, `up` is also the one to start that blade. CONTROL=1 sends the signal after the restart.
"""

import time

from harness import CONTROL, MODE, need, verdict
from regressions.operator.area import ROOT, Cluster, wait

c = Cluster()
up = c.spawn("up", "--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 2, *["--respawn"] * bool(MODE))
need(c.healthy(), "the rack did not start")
await_go = f"until [ -e {ROOT}/go ]; do sleep 0.1; done"
script = f"trap ': > {ROOT}/stopping; {await_go}; exit 0' TERM; : > {ROOT}/ready; {await_go}"
c("run", "--detach", "--local", "16MiB", "--", "sh", "-c", script)
need(wait((ROOT / "ready").exists), "the program did not start")

restart = c.spawn("restart", "--end-tasks", "r0-proc0")
need(wait((ROOT / "stopping").exists), "the program got no SIGTERM")
CONTROL or up.terminate()
time.sleep(1)
(ROOT / "go").touch()
said = restart.communicate(timeout=150)[0].strip()
CONTROL and up.terminate()
up.wait(100)
c.up()
is_drained = c.named("parts", "r0-proc0")["drained"]
verdict(is_drained or restart.returncode != 0, f"restart exited with {restart.returncode}: {said!r}")
