#!/usr/bin/python3
# id: audit-2
# variants: GAP=0 HEARTBEAT=10s
"""A pause of 2 s costs a mirrored region its last copy, if the other copy's blade is watched more patiently.

Region `kept` has a `silence` of 60 s, and lies on r0-mem0 and r0-mem1. A region of the default class also has a copy on
r0-mem0, so that blade is watched more strictly. r0-mem1 hangs for good. Three seconds later r0-mem0 pauses for 2 s. It has the
last copy, and so should get `last_copy_grace`. It is declared dead after 1 s and empties itself, so `kept` is lost.
CONTROL=1 puts the second region on r0-mem1 too, and lets both blades go silent together, so that no rebuild can help.
"""

import os
import signal
import time

from harness import CONTROL, main, until
from harness.disks import connect, timed
from regressions.history.area import FaultyRack, told


def scene():
    with FaultyRack("--processors", 1, "--memory", 3, "--storage", 1, "--pipelines", 1) as rack:
        heartbeat = os.environ.get("HEARTBEAT", "100ms")
        rack.spec(f'[class.patient]\nheartbeat = "{heartbeat}"\nsilence = "60s"\nlast_copy_grace = "2m"\n')
        rack("region", "create", "kept", "--size", "1MiB", "--fate", "patient", "--on", "r0-mem0,r0-mem1")
        rack("region", "create", "other", "--size", "1MiB", "--on", "r0-mem0,r0-mem1" if CONTROL else "r0-mem0,r0-mem2")
        client = connect(rack.export("kept", "--fate", "independent")[0])
        client.pwrite(b"data" * 1024, 0)
        paused, hung = (rack.part(name)["pid"] for name in ("r0-mem0", "r0-mem1"))
        time.sleep(0.5)
        try:
            os.kill(hung, signal.SIGSTOP)
            time.sleep(float(os.environ.get("GAP", "0" if CONTROL else "3")))
            os.kill(paused, signal.SIGSTOP)
            time.sleep(2)
        finally:
            os.kill(paused, signal.SIGCONT)
            time.sleep(0.5)
            os.kill(hung, signal.SIGKILL)
        until("the hung blade's death", lambda: rack.part("r0-mem1")["state"] == "dead")
        _, error = timed(lambda: client.pread(4096, 0))
        state = rack.region("kept")["state"]
        return state == "lost", f"the region is {state}, and a read gave {error or 'its data'}; {told(rack, 'declared')}"


main(scene)
