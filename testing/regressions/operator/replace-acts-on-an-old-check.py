#!/usr/bin/python3
# id: operator-2
"""`controller replace` checks the other replicas, then waits for the folder's lock, and sets the log aside without checking again.

A `restart` of a processor holds that lock while a slow task stops. Meanwhile each replica is replaced, a second apart and
without --force. CONTROL=1 leaves the slow restart out.
"""

import time

from harness import CONTROL, verdict
from regressions.operator.area import Cluster

c = Cluster()
c.up("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 2)
c("volume", "create", "v", "--size", "16MiB")
c.fill("v", "flushed")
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
    "trap 'sleep 5; exit 0' TERM; while :; do sleep 0.1; done",
)
time.sleep(0.5)
children = [] if CONTROL else [c.spawn("restart", "--end-tasks", "r0-proc0")]
for name in ("ctl0", "ctl1", "ctl2"):
    time.sleep(1)
    children.append(c.spawn("controller", "replace", name))
replaces = [(child.communicate(timeout=100)[0].strip()[-200:], child.returncode) for child in children[-3:]]
for child in children[:-3]:
    child.kill()
print(*replaces, sep="\n")
c("down"), c.up()
c.show("volume", "list")
got = c.reads("v")
verdict(
    got != {"flushed": 256},
    f"the replaces exited with {[r[1] for r in replaces]}; after `down` and `up` the volume reads {got}",
)
