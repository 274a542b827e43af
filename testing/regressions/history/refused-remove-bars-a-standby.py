#!/usr/bin/python3
# id: lease-3
"""`remove` of the standby fails, because the active switch pauses just then. The standby cannot be started all the same.

The active switch hears from the controller late, so that the pause comes before it can confirm the standby's death.
CONTROL=1 kills the standby in place of the `remove`.
"""

import os
import signal
import subprocess
import time

from harness import CONTROL, FATEWIRE, main
from regressions.history.area import FaultyRack


def scene():
    with FaultyRack("--processors", 1, "--memory", 2, "--storage", 1, "--pipelines", 1) as rack:
        standby, active = rack.part("standby"), rack.part("active")
        name = standby["name"]
        log = next((rack.root / "rack").rglob(f"{name}.log")).open()
        log.read()
        if CONTROL:
            os.kill(standby["pid"], signal.SIGKILL)
            time.sleep(1)
        else:
            delay = rack.inject(f"0s delay ctl0,ctl1,ctl2 to {active['name']} by 200ms for 3s\n")
            remove = rack.launch(FATEWIRE, "remove", name, stdout=subprocess.DEVNULL)
            while remove.poll() is None and not log.read():
                time.sleep(0.001)
            os.kill(active["pid"], signal.SIGSTOP)
            try:
                status = remove.wait(90)
            finally:
                os.kill(active["pid"], signal.SIGCONT)
            delay.wait(30)
            if status == 0:
                return False, "the removal succeeded"
        start = rack.attempt("start", name)
        part = rack.part(name)
        return part["state"] != "live" or part["drained"], (
            f"{name} is {part['state']}; drained: {part['drained']}; `start` says: {start.stderr.strip()}"
        )


main(scene)
