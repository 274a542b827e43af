#!/usr/bin/python3
# id: late-4
"""A processor blade dies while `restart` of two blades stops its tasks. The second blade is never restarted.

The manual says that `restart` finishes its work, and then exits with 1. CONTROL=1 does not kill the blade.
"""

from toolslib import *

c = Cluster()
c.up("--processors", 2, "--memory", 2, "--storage", 0, "--pipelines", 2)
wait = f"until [ -e {ROOT}/go ]; do sleep 0.1; done"
script = f"trap ': > {ROOT}/stopping; {wait}; exit 0' TERM; : > {ROOT}/ready; {wait}"
c("run", "--detach", "--local", "16MiB", "--on", "r0-proc0", "--", "sh", "-c", script)
need(until((ROOT / "ready").exists), "the program did not start")
before = c.pids()["r0-proc1"]

restart = c.spawn("restart", "--end-tasks", "r0-proc0", "r0-proc1")
need(until((ROOT / "stopping").exists), "the program got no SIGTERM")
time.sleep(1)
CONTROL or c.signal("r0-proc0", signal.SIGKILL)
(ROOT / "go").touch()
said = restart.communicate(timeout=150)[0].strip()
verdict(c.pids()["r0-proc1"] == before, f"restart exited with {restart.returncode}: {said!r}")
