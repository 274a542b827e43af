#!/usr/bin/python3
# id: operator-5
# variants: MODE=service
"""`restart` of the processor that holds a mount unmounts it under a program that runs on another processor.

The program goes on, and the files that it then writes and syncs land in the folder beneath, and not on the volume.
CONTROL=1 restarts a third processor. MODE=service makes the mount a service: the program is then killed, and `restart`
does not refuse.
"""

import os
import sys
import time

from harness import CONTROL, need, verdict
from regressions.operator.area import ROOT, Cluster, wait

c, place = Cluster(), ROOT / "mnt"
c.up("--processors", 3, "--memory", 2, "--storage", 2, "--pipelines", 2)
c("volume", "create", "v", "--size", "64MiB")
service = os.environ.get("MODE") == "service"
(ROOT / "spec.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
c("fate", "apply", ROOT / "spec.toml")
c("volume", "mount", "v", place, "--name", "mount", "--on", "r0-proc0", *(["--fate", "service"] if service else []))
c(
    "run",
    "--detach",
    "--local",
    "32MiB",
    "--name",
    "writer",
    "--on",
    "r0-proc1",
    "--",
    sys.executable,
    "-uc",
    f"""
import itertools, os, time
for n in itertools.count():
    file, folder = os.open('{place}/f%d' % n, os.O_CREAT | os.O_WRONLY), os.open('{place}', os.O_RDONLY)
    os.write(file, b'x'), os.fsync(file), os.fsync(folder), os.close(file), os.close(folder)
    print('synced f%d' % n), time.sleep(0.1)
""",
)
need(wait(lambda: "synced f5" in c("logs", "writer")), "the writer to start")
c.show("what-if", "r0-proc0")
done = c.show("restart", "--end-tasks", "r0-proc2" if CONTROL else "r0-proc0")
time.sleep(2)
writer = c.named("tasks", "writer")
print("writer:", writer["state"], writer["exit_status"], writer["cause"])
c.attempt("stop", "writer"), c.attempt("stop", "mount")
synced = {line.split()[1] for line in c("logs", "writer").splitlines() if line.startswith("synced")}
c("volume", "mount", "v", place, "--name", "again")
missing = synced - set(os.listdir(place))
verdict(
    missing or (done.returncode == 0 and writer["state"] != "running"),
    f"restart exited with {done.returncode}; the writer on another processor was {writer['state']}; the volume lacks {len(missing)} of {len(synced)} synced files",
)
