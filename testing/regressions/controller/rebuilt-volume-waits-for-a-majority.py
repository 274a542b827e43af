#!/usr/bin/python3
# id: fifth-2
"""A storage blade is restarted, and its volume is whole again. Later the controller has no majority, and that blade's links
are reset twice.

Running tasks must go on, but the volume waits for the majority. CONTROL=1 leaves out the restart.
"""

import subprocess
import time

from harness import CONTROL, SetUpFailed, main
from harness.disks import connect, write
from regressions.controller.area import Hosts, until

DATA = b"the data" * 512
SHARES = {
    "a": 'controllers = ["ctl0", "ctl1", "ctl2"]\nracks.0 = { switches = 2, processors = 1, memory = 1, storage = 1 }',
    "b": "racks.0 = { storage = 1 }",
}


def test():
    with Hosts(SHARES) as hosts:
        a, b = hosts["a"], hosts["b"]
        until("the rack to serve", a.serving)
        create = ("volume", "create", "v", "--size", "1MiB", "--on", "a-r0-disk0,b-r0-disk0")
        until("the volume", lambda: a.attempt(*create).returncode == 0)
        handle = connect(a.export("v")[0])
        if not write(handle, DATA, seconds=30, flush=True):
            raise SetUpFailed("the first write failed")
        if not CONTROL:
            b("restart", "b-r0-disk0")
        until("both copies", lambda: [it["state"] for it in a.status()["volumes"]] == ["healthy"])
        if not write(handle, DATA, seconds=30, flush=True):
            raise SetUpFailed("the second write failed")

        a.kill("ctl0", "ctl1")
        for resets in 1, 2, 3:
            time.sleep(1)
            subprocess.run([*b.prefix, "ss", "--kill", "--tcp"], capture_output=True, check=False)
            if not write(handle, DATA, seconds=8, flush=True):
                return True, f"after {resets} resets, a write was not acknowledged in 8 s"
        return False, "every write was acknowledged"


main(test)
