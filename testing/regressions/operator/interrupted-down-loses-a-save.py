#!/usr/bin/python3
# id: operator-13
"""Ctrl-C of `down` unmounts at once, while a program on another processor is still saving to the mount.

The program's synced file lands in the folder beneath, and a second `down` reports success. CONTROL=1 leaves Ctrl-C out.
"""

import os
import signal
import time

from harness import CONTROL, need, verdict
from regressions.operator.area import ROOT, Cluster, wait

c, place = Cluster(), ROOT / "mnt"
c.up("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 2)
c("volume", "create", "v", "--size", "64MiB")
c("volume", "mount", "v", place, "--name", "mount", "--on", "r0-proc0")
save = f"sleep 3; echo data > {place}/dump && sync {place}/dump {place} && echo saved; exit 0"
c(
    "run",
    "--detach",
    "--local",
    "32MiB",
    "--name",
    "db",
    "--on",
    "r0-proc1",
    "--",
    "sh",
    "-c",
    f"trap '{save}' TERM; ls {place}; while :; do sleep 0.1; done",
)
need(wait(lambda: "lost+found" in c("logs", "db")), "the program to start")
first = c.spawn("down")
time.sleep(1)
if not CONTROL:
    first.send_signal(signal.SIGINT)
first.wait(100), time.sleep(0.5)
second = c.show("down")
c.up()
saved = "saved" in c("logs", "db")
c("volume", "mount", "v", place, "--name", "again")
verdict(
    saved and not (place / "dump").exists(),
    f"the program {'saved' if saved else 'did not save'} its file; the last down exited with {second.returncode}; the volume holds {os.listdir(place)}",
)
