#!/usr/bin/python3
# id: watch-1
"""While a processor blade of a patient class is silent, no region of any class gets a missing copy back.

r0-proc1 runs only a task with a `silence` of 2 min, and hangs. A blade of a region of the default class then dies. Its rebuild
stays paused for those two minutes. CONTROL=1 leaves out the hang.
"""

import os
import signal
import time

from harness import CONTROL, main, until
from harness.disks import connect
from regressions.history.area import FaultyRack


def scene():
    with FaultyRack("--processors", 2, "--memory", 3, "--storage", 1, "--pipelines", 1) as rack:
        rack.spec('[class.patient]\nsilence = "2m"\nlast_copy_grace = "2m"\n')
        rack("run", "--local", "16MiB", "--detach", "--fate", "patient", "--on", "r0-proc1", "--", "sleep", 300)
        rack("region", "create", "r", "--size", "1MiB", "--on", "r0-mem0,r0-mem1")
        connect(rack.export("r", "--on", "r0-proc0")[0]).pwrite(b"x" * (1 << 20), 0)
        hung, killed = (rack.part(name)["pid"] for name in ("r0-proc1", "r0-mem0"))
        try:
            if not CONTROL:
                os.kill(hung, signal.SIGSTOP)
            time.sleep(0.5)
            os.kill(killed, signal.SIGKILL)
            until("the blade's death", lambda: rack.part("r0-mem0")["state"] == "dead")
            began = time.monotonic()
            while (region := rack.region("r"))["state"] != "healthy" and time.monotonic() - began < 12:
                time.sleep(0.1)
        finally:
            os.kill(hung, signal.SIGCONT)
        return region["state"] != "healthy", f"after {time.monotonic() - began:.1f} s the region is {region['state']}"


main(scene)
