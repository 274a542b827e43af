#!/usr/bin/python3
# id: watch-2
"""A silent blade is declared dead after its own `silence`, although its sound mirror's class has a `heartbeat` of 10 s.

The mirror must have answered lately to count as a copy (audit-2), so the switch has to ask it more often than its class says.
CONTROL=1 gives that class the usual `heartbeat`.
"""

import os
import signal
import time

from harness import CONTROL, main
from regressions.history.area import FaultyRack


def scene():
    with FaultyRack("--processors", 1, "--memory", 3, "--storage", 1, "--pipelines", 1) as rack:
        heartbeat = "100ms" if CONTROL else "10s"
        rack.spec(f'[class.patient]\nheartbeat = "{heartbeat}"\nsilence = "60s"\nlast_copy_grace = "2m"\n')
        rack("region", "create", "kept", "--size", "1MiB", "--fate", "patient", "--on", "r0-mem0,r0-mem1")
        rack("region", "create", "other", "--size", "1MiB", "--on", "r0-mem0,r0-mem2")
        hung = rack.part("r0-mem0")["pid"]
        time.sleep(0.5)
        try:
            os.kill(hung, signal.SIGSTOP)
            began = time.monotonic()
            while (state := rack.part("r0-mem0")["state"]) != "dead" and time.monotonic() - began < 7:
                time.sleep(0.1)
        finally:
            os.kill(hung, signal.SIGCONT)
        return state != "dead", f"after {time.monotonic() - began:.1f} s the blade is {state}"


main(scene)
