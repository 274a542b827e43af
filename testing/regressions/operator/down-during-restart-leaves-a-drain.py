#!/usr/bin/python3
# id: services-2
"""`down` begins while `restart` waits for a processor blade's program to stop. After `up` the blade is still drained.

CONTROL=1 runs `down` after the restart.
"""

from toolslib import *

c = Cluster()
c.up("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 2)
wait = f"until [ -e {ROOT}/go ]; do sleep 0.1; done"
script = f"trap ': > {ROOT}/stopping; {wait}; exit 0' TERM; : > {ROOT}/ready; {wait}"
c("run", "--detach", "--local", "16MiB", "--", "sh", "-c", script)
need(until((ROOT / "ready").exists), "the program did not start")

restart = c.spawn("restart", "--end-tasks", "r0-proc0")
need(until((ROOT / "stopping").exists), "the program got no SIGTERM")
down = None if CONTROL else c.spawn("down")
time.sleep(1)
(ROOT / "go").touch()
said = restart.communicate(timeout=150)[0].strip()
need((down or c.spawn("down")).wait(100) == 0, "down failed")
c.up()
verdict(c.named("parts", "r0-proc0")["drained"], f"restart exited with {restart.returncode}: {said!r}")
