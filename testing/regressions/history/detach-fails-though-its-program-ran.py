#!/usr/bin/python3
# id: seventh-2
"""A processor blade starts a service's program, and dies before `run --detach` has heard so. The command fails, and
must say that the task may have started, or a retry runs it twice.

The blade and then the command are paused, to fix the order. CONTROL=1 leaves out the kill."""

import os
import signal
import subprocess

from harness import CONTROL, FATEWIRE, main, until
from regressions.history.area import FaultyRack


def scene():
    with FaultyRack("--processors", 2, "--memory", 2, "--storage", 0, "--pipelines", 1) as rack:
        rack.spec('[class.mirrored]\nsilence = "5m"\nlast_copy_grace = "5m"\n')
        blade, ran = rack.part("r0-proc1")["pid"], rack.root / "ran"
        detach = FATEWIRE, "run", "--detach", "--name", "job", "--local", "16MiB", "--on", "r0-proc1", "--"
        os.kill(blade, signal.SIGSTOP)
        try:
            # One of the two is refused for the name, which shows that the other's service has been placed.
            twins = [rack.launch(*detach, "touch", ran, stderr=subprocess.PIPE, text=True) for _ in range(2)]
            refused = until("a refusal", lambda: [it for it in twins if it.poll() is not None], 60)[0]
            command = next(it for it in twins if it is not refused)
            command.send_signal(signal.SIGSTOP)
        finally:
            os.kill(blade, signal.SIGCONT)
        try:
            until("the program", ran.exists, 60)
            if not CONTROL:
                os.kill(blade, signal.SIGKILL)
        finally:
            command.send_signal(signal.SIGCONT)
        said = command.communicate(timeout=90)[1].strip()
        misled = command.returncode != 0 and "may have started" not in said
        return misled, f"the program ran, and the command exited with {command.returncode}: {said}"


main(scene)
