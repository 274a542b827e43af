#!/usr/bin/python3
# id: verdict-6
"""One of a volume's two storage blades can start no thread, and a write fails after 30 s beside a sound mirror.

The manual has that blade declared dead after 20 s, but the switch's count of that time keeps starting again.
CONTROL=1 sets no limit. Needs root.
"""


import os
import subprocess
import time

from harness import CONTROL, main
from harness.disks import connect, timed
from regressions.history.area import LimitedRack, told

UID = 40000 + os.getpid() % 20000
AS_USER = ["setpriv", f"--reuid={UID}", f"--regid={UID}", "--clear-groups"]


def scene():
    shape = "--processors", 1, "--memory", 2, "--storage", 3, "--pipelines", 1
    with LimitedRack(*shape, wrapper=AS_USER, owner=UID) as rack:
        time.sleep(1)  # for the liveness links, which need threads
        if not CONTROL:
            subprocess.run([*AS_USER, "prlimit", f"--pid={rack.part('r0-disk0')['pid']}", "--nproc=1:"], check=True)
        rack("volume", "create", "v", "--size", "16MiB", "--on", "r0-disk0,r0-disk1")
        client = connect(rack.export("v", "--name", "e", "--socket", rack.root / "s")[0])
        seconds, error = timed(lambda: client.pwrite(b"kept" * 1024, 0))
        return error is not None, f"the write took {seconds:.1f} s ({error}); declared: {told(rack, 'declared')}"


main(scene)
