#!/usr/bin/python3
# id: verdict-5
# timing: it starves its own blades, and must starve no others
"""Both blades of a region can start no thread, and the two healthy switches keep replacing each other.

A successor that meets the same stall must not ask for another takeover, but does so within 15 to 35 s, though the
stall has never ended. CONTROL=1 sets no limit. Needs root.
"""


import os
import subprocess
import time

from harness import CONTROL, main
from regressions.history.area import LimitedRack, told

UID = 40000 + os.getpid() % 20000
AS_USER = ["setpriv", f"--reuid={UID}", f"--regid={UID}", "--clear-groups"]


def scene():
    shape = "--processors", 1, "--memory", 2, "--storage", 1, "--pipelines", 1
    with LimitedRack(*shape, wrapper=AS_USER, owner=UID) as rack:
        time.sleep(1)  # for the liveness links, which need threads
        for name in () if CONTROL else ("r0-mem0", "r0-mem1"):
            subprocess.run([*AS_USER, "prlimit", f"--pid={rack.part(name)['pid']}", "--nproc=1:"], check=True)
        rack("region", "create", "r", "--size", "1MiB")
        began = time.monotonic()
        while len(deaths := told(rack, "declared")) < 2 and time.monotonic() < began + (10 if CONTROL else 45):
            time.sleep(0.5)
        return len(deaths) >= 2, f"declared within {time.monotonic() - began:.0f} s: {deaths}"


main(scene)
