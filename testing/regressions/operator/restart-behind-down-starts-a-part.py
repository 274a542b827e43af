#!/usr/bin/python3
# id: late-8
"""`restart` begins while `down` waits for a program. Once `down` has succeeded, it starts its part in the stopped cluster.

CONTROL=1 runs no `restart`.
"""

from toolslib import *

c = Cluster()
c.up("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 2)
wait = f"until [ -e {ROOT}/go ]; do sleep 0.1; done"
script = f"trap ': > {ROOT}/stopping; {wait}; exit 0' TERM; : > {ROOT}/ready; {wait}"
c("run", "--detach", "--local", "16MiB", "--", "sh", "-c", script)
need(until((ROOT / "ready").exists), "the program did not start")

down = c.spawn("down")
need(until((ROOT / "stopping").exists), "the program got no SIGTERM")
restart = None if CONTROL else c.spawn("restart", "r0-mem0")
if restart:
    on_exit(restart.kill)
    time.sleep(1)
(ROOT / "go").touch()
need(down.wait(100) == 0, "down failed")
left = until(c.pids, 3)
verdict(left, f"after down, these parts run: {sorted(left)}")
