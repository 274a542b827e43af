#!/usr/bin/python3
# id: ops-17
# variants: MODE=last
"""A `kill` of `inject` ends while `down` waits for a program. The operator then interrupts `down`, so the cluster stays in
service.

The killed blade is never started, though `inject` exits with 0. With MODE=last the kill is the file's last step.
CONTROL=1 runs no `down`.
"""

import signal
import time

from harness import CONTROL, MODE, need, on_exit, verdict
from regressions.operator.area import ROOT, Cluster, wait

rack, ready, asked, go = Cluster(), ROOT / "ready", ROOT / "asked", ROOT / "go"
rack.up("--processors", 1, "--memory", 3, "--storage", 0, "--pipelines", 1)
program = f"trap 'touch {asked}' TERM; touch {ready}; until [ -e {go} ]; do sleep 0.1; done"
rack("run", "--detach", "--local", "16MiB", "--", "sh", "-c", program)
on_exit(go.touch)
need(wait(ready.exists), "the program did not start")
steps = ["0s kill r0-mem2 for 3s"] + ["10m pause r0-mem2 for 1s"] * (MODE != "last")
(ROOT / "faults.txt").write_text("\n".join(steps))
inject = rack.spawn("inject", ROOT / "faults.txt")
on_exit(inject.kill)
need("began" in inject.stdout.readline(), "inject did not begin")
if not CONTROL:
    down = rack.spawn("down", "--timeout", "1m")
    on_exit(down.kill)
    need(wait(asked.exists), "down did not stop the program")
need("ended" in inject.stdout.readline(), "the kill did not end")
if not CONTROL:
    time.sleep(0.5)
    down.send_signal(signal.SIGINT), down.wait()
go.touch()
is_back = wait(lambda: "r0-mem2" in rack.pids(), 10)
if MODE == "last":
    need(inject.wait(30) == 0, "inject failed")
verdict(not is_back, f"the killed blade {'runs again' if is_back else 'is still dead'}")
