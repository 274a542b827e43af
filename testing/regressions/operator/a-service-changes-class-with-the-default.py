#!/usr/bin/python3
# id: ops-4
"""A service is detached under a default class that restarts it, and the operator then makes `unmirrored` the default.

After a crash it comes back with one copy of its memory. CONTROL=1 leaves the default as it is.
"""

import os
import signal

from harness import CONTROL, need, verdict
from regressions.operator.area import ROOT, Cluster, wait

c = Cluster()
c.up("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 1)


def set_default(name):
    (ROOT / "fate.toml").write_text(f"default = '{name}'\n[class.service]\nrestart = true\n")
    c("fate", "apply", ROOT / "fate.toml")


def running(other_than=None):
    task = c.named("tasks", "web")
    return task and task["state"] == "running" and task["pid"] not in (None, other_than) and task


set_default("service")
c("run", "--detach", "--name", "web", "--local", "16MiB", "--", "sleep", 1000)
first = need(wait(running), "the service did not start")
CONTROL or set_default("unmirrored")
os.kill(first["pid"], signal.SIGKILL)
second = need(wait(lambda: running(first["pid"])), "the service did not start again")
verdict(second["class"] != "service", f"its class was {first['class']}, and is {second['class']}")
