#!/usr/bin/python3
# id: ninth-2
"""`inject` has decided to start a blade that it killed, and a whole `down` comes before it does. The blade must stay
stopped. The script holds the folder's lock until the `start` waits for it, and pauses that. CONTROL=1 does not pause it."""

import fcntl
import os
import signal
from pathlib import Path

from harness import CONTROL, need, on_exit, verdict
from regressions.operator.area import ROOT, Cluster, wait

c, blade = Cluster(), "r0-mem1"


def starter():
    for entry in Path("/proc").glob("[0-9]*"):
        try:
            if {str(c.dir), "start", blade} <= set((entry / "cmdline").read_text().split("\0")):
                return int(entry.name)
        except (OSError, UnicodeDecodeError):
            pass
    return None


c.up("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 1)
(ROOT / "faults.txt").write_text(f"0s kill {blade} for 1s")
with open(c.dir / "locks/.launcher", "w") as lock:
    fcntl.flock(lock, fcntl.LOCK_EX)
    inject = c.spawn("inject", ROOT / "faults.txt")
    on_exit(inject.kill)
    pid = need(wait(starter), "`inject` did not try to start the blade")
    if not CONTROL:
        os.kill(pid, signal.SIGSTOP)
        need(wait(lambda: "\nState:\tT" in Path(f"/proc/{pid}/status").read_text()), "`start` did not pause")
if CONTROL:
    inject.wait(60)
c("down")
if not CONTROL:
    os.kill(pid, signal.SIGCONT)
inject.wait(60)
verdict(bool(c.pids()), f"running after `down`: {sorted(c.pids())}")
