#!/usr/bin/python3
# id: operator-1
# variants: MODE=crash
"""`restart` checks what a step would cost, then waits for the folder's lock, and stops the blade without checking again.

A `restart` of a processor holds that lock while a slow task stops. Meanwhile `restart r0-mem0` is given, and then either
`restart r0-mem1` (MODE=two, the default) or r0-mem1 crashes (MODE=crash). CONTROL=1 leaves the slow restart out.
"""

import os
import time

from harness import CONTROL, PAGE, need, verdict
from regressions.operator.area import Cluster, page, tag_of

crash = os.environ.get("MODE") == "crash"
c = Cluster()
c.up("--processors", 2, "--memory", 2, "--storage", 0, "--pipelines", 2)
c("region", "create", "r", "--size", "64MiB")
handle, task = c.open("r", "--on", "r0-proc1")
handle.pwrite(b"".join(page("kept", n) for n in range(4096)), 0)
c(
    "run",
    "--detach",
    "--local",
    "16MiB",
    "--name",
    "slow",
    "--on",
    "r0-proc0",
    "--",
    "sh",
    "-c",
    "trap 'sleep 4; exit 0' TERM; while :; do sleep 0.1; done",
)
need(c.healthy(), "a healthy rack")
time.sleep(0.5)
children = [] if CONTROL else [c.spawn("restart", "--end-tasks", "r0-proc0")]
time.sleep(1)
children.append(c.spawn("restart", "r0-mem0"))
time.sleep(1)
if crash:
    c.kill("r0-mem1")
else:
    children.append(c.spawn("restart", "r0-mem1"))
results = [(child.communicate(timeout=100)[0].strip(), child.returncode) for child in children]
print(*results, sep="\n")
time.sleep(0.5)
region = c.named("regions", "r")
print(region["state"], region["cause"])
if region["state"] == "lost":
    verdict(
        True,
        f"the mirrored region is lost, and its task on another processor is {c.named('tasks', task)['state']}; the restarts exited with {[r[1] for r in results]}",
    )
need(tag_of(handle.pread(PAGE, 5 * PAGE), 5) == "kept", "the page")
verdict(False, "the region kept its pages")
