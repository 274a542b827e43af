#!/usr/bin/python3
# id: lease-4
"""One processor blade is paused, and `run --detach` fails although another is live. Needs root.

The live blade has a task, so the controller picks the paused one. CONTROL=1 leaves out the pause.
"""

import os
import signal
import time

from harness import CONTROL, main
from regressions.history.area import FaultyRack


def scene():
    with FaultyRack("--processors", 2, "--memory", 2, "--storage", 1, "--pipelines", 1) as rack:
        rack("run", "--detach", "--local", "16MiB", "--on", "r0-proc0", "--", "sleep", 60)
        paused, ran = rack.part("r0-proc1")["pid"], rack.root / "ran"
        if not CONTROL:
            os.kill(paused, signal.SIGSTOP)
        try:
            done = rack.attempt("run", "--detach", "--local", "16MiB", "--", "sh", "-c", f"echo once >> {ran}")
        finally:
            os.kill(paused, signal.SIGCONT)
        time.sleep(2)
        runs = len(ran.read_text().split()) if ran.exists() else 0
        return done.returncode != 0 or runs != 1, f"exit {done.returncode}, {runs} runs: {done.stderr.strip()}"


main(scene)
