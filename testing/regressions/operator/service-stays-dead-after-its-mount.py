#!/usr/bin/python3
# id: operator-k25
"""Known bug K25: a mount is killed alone, and a service that uses it exits on the I/O error. Does the service come back?

STATUS sets the program's exit status after an error (default 0; with 1 it held). CONTROL=1 kills the program and not the mount.
"""

import os
import signal
import sys

from harness import CONTROL, need, verdict
from regressions.operator.area import ROOT, Cluster, wait

c, place, status = Cluster(), ROOT / "mnt", int(os.environ.get("STATUS", "0"))
c.up("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 2)
(ROOT / "spec.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
c("fate", "apply", ROOT / "spec.toml"), c("volume", "create", "v", "--size", "64MiB")
program = f"""
import os
file = os.open('{place}/f', os.O_CREAT | os.O_WRONLY)
print('open', flush=True)
try:
    while True: os.pwrite(file, b'x', 0), os.fsync(file)
except OSError: os._exit({status})
"""
for attempt in range(20):
    c("volume", "mount", "v", place, "--name", "mount", "--fate", "service", "--on", "r0-proc0")
    name = f"db{attempt}"
    c(
        "run",
        "--detach",
        "--local",
        "64MiB",
        "--name",
        name,
        "--fate",
        "service",
        "--on",
        f"r0-proc{attempt % 2}",
        "--",
        sys.executable,
        "-c",
        program,
    )
    need(wait(lambda name=name: "open" in c("logs", name)), "the program to start")
    os.kill(c.named("tasks", name if CONTROL else "mount")["pid"], signal.SIGKILL)
    if not wait(lambda name=name: c("logs", name).count("open") > 1, 10):
        task = c.named("tasks", name)
        verdict(
            True,
            f"at kill {attempt + 1} the service stayed {task['state']} with status {task['exit_status']}, and the rack says: {c('status').splitlines()[0]}",
        )
    c("stop", name), c("stop", "mount")
verdict(False, "the service came back after each of 20 kills")
