#!/usr/bin/python3
# id: steward-6
"""The operator interrupts `down` while a program is stopping, so the cluster stays in service. Later `inject` kills two
memory blades in turn, each for a moment.

It reports each step as ended and exits with 0, but starts neither again. So a mirrored region is lost.
CONTROL=1 runs no `down`.
"""

import signal
import time

from harness import CONTROL, need, verdict
from regressions.operator.area import ROOT, Cluster, wait

rack = Cluster()
rack.up("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 1)
rack(
    "run",
    "--detach",
    "--local",
    "16MiB",
    "--",
    "sh",
    "-c",
    f"trap 'touch {ROOT}/asked; sleep 2; exit' TERM; touch {ROOT}/ready; while :; do sleep 0.1; done",
)
need(wait((ROOT / "ready").exists), "the program did not start")
if not CONTROL:
    down = rack.spawn("down")
    need(wait((ROOT / "asked").exists), "down did not stop the program")
    down.send_signal(signal.SIGINT), down.wait()
    time.sleep(3)
need(rack.healthy(), "the rack did not return to service")
rack("region", "create", "notes", "--size", "1MiB")
rack.fill("notes", "kept")
for blade in "r0-mem0", "r0-mem1":
    (ROOT / "faults.txt").write_text(f"0s kill {blade} for 200ms\n")
    need(rack.show("inject", ROOT / "faults.txt").returncode == 0, "inject failed")
    wait(lambda blade=blade: blade in rack.pids(), 1) and rack.healthy()
dead = sorted({"r0-mem0", "r0-mem1"} - set(rack.pids()))
verdict(dead, f"the blades left dead are {dead}, and the region is {rack.named('regions', 'notes')['state']}")
