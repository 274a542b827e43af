#!/usr/bin/python3
# id: tools-9
"""While `restart` of a processor waits for a task to stop (90 s by default), the service starts no part that exits, and `start` hangs.

CONTROL=1 leaves the restart out.
"""

import time

from harness import CONTROL, need, on_exit, verdict
from regressions.operator.area import Cluster, wait

c = Cluster()
service = c.spawn("up", "--respawn", "--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2)
on_exit(service.kill)
need(wait(lambda: (c.dir / "locks/.service").exists()) and c.healthy(), "the service did not start")
c("run", "--detach", "--local", "16MiB", "--", "sh", "-c", "trap 'sleep 12; exit' TERM; while :; do sleep 0.1; done")
time.sleep(0.5)
child = None if CONTROL else c.spawn("restart", "--end-tasks", "r0-proc0")
time.sleep(1)
c.kill("r0-disk0")
began = time.time()
wait(lambda: "r0-disk0" in c.pids(), 20)
took = time.time() - began
child and child.wait(30)
verdict(took > 5, f"the storage blade came back after {took:.1f} s")
