#!/usr/bin/python3
# id: operator-6
"""`restart` without --force stops a memory blade that holds a last copy, if the blade is `suspect` at that moment.

One blade of two has died. The other pauses for 3 s, which it would ride out (`last_copy_grace` is 20 s), and is restarted
meanwhile. CONTROL=1 leaves the pause out, and the restart is then refused.
"""

import subprocess
import time

from harness import CONTROL, need, verdict
from regressions.operator.area import Cluster, page, wait

c = Cluster()
c.up("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 2)
c("region", "create", "r", "--size", "16MiB")
handle, task = c.open("r")
handle.pwrite(page("kept", 0), 0)
c.kill("r0-mem1")
need(wait(lambda: c.named("parts", "r0-mem1")["state"] == "dead"), "the first death")
if not CONTROL:
    pause = subprocess.Popen(c.argv("inject", "-"), stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
    pause.stdin.write(b"0s pause r0-mem0 for 3s\n"), pause.stdin.close()
    need(wait(lambda: c.named("parts", "r0-mem0")["state"] == "suspect", 2.5), "the blade to be suspect")
done = c.show("restart", "r0-mem0")
time.sleep(3.5)
region = c.named("regions", "r")
print(region["state"], region["cause"])
verdict(
    region["state"] == "lost",
    f"restart exited with {done.returncode}; the region is {region['state']}, and its task is {c.named('tasks', task)['state']}",
)
