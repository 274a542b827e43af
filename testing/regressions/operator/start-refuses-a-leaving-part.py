#!/usr/bin/python3
# id: operator-K32
"""A processor blade has had SIGTERM, and its task takes eight seconds to stop. `start` says that the blade is already
running. The blade then exits, and stays down.

CONTROL=1 waits for the blade to exit first.
"""

import signal

from harness import CONTROL, need, on_exit, verdict
from regressions.operator.area import ROOT, Cluster, wait

c, ready = Cluster(), ROOT / "ready"
c.up("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2)
program = f"trap 'sleep 8; exit 0' TERM; touch {ready}; while :; do sleep 0.1; done"
task = c.spawn("run", "--local", "16MiB", "--", "sh", "-c", program)
on_exit(task.kill)
need(wait(ready.exists, 60), "a running program")
c.signal(signal.SIGTERM, "r0-proc0")
if CONTROL:
    wait(lambda: "r0-proc0" not in c.pids())
done = c.show("start", "r0-proc0")
verdict("already running" in done.stderr, f"`start` gave {done.returncode}: {(done.stdout + done.stderr).strip()}")
