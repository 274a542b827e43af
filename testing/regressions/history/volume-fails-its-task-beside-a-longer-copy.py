#!/usr/bin/python3
# id: lease-6
"""A write reaches one copy of a volume, which stops as the switch crashes. The new switch opens the other copy, and that
one crashes before any request. The first comes back with all that was acknowledged, yet the volume's task fails.

CONTROL=1 leaves out that write.
"""

import os
import signal
import time

import nbd
from harness import CONTROL, main, until
from harness.disks import connect, timed
from regressions.history.area import FaultyRack


def scene():
    with FaultyRack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        rack("volume", "create", "v", "--size", "16MiB")
        client = connect(rack.export("v", "--name", "e", "--socket", rack.root / "s")[0])
        client.pwrite(b"kept" * 1024, 0)
        client.flush()
        pids = {name: rack.part(name)["pid"] for name in ("active", "r0-disk0", "r0-disk1")}
        export = next(task["pid"] for task in rack.status()["tasks"])
        cut = rack.inject(f"0s cut {rack.part('active')['name']} to r0-disk1 for 2s\n")
        if not CONTROL:
            client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"next" * 1024)), 4096)
        time.sleep(0.05)
        os.kill(export, signal.SIGSTOP)
        try:
            os.kill(pids["active"], signal.SIGSTOP)
            os.kill(pids["r0-disk0"], signal.SIGTERM)
            os.kill(pids["active"], signal.SIGKILL)
            cut.wait(10)
            until("the first blade's death", lambda: rack.part("r0-disk0")["state"] == "dead")
            os.kill(pids["r0-disk1"], signal.SIGKILL)
            rack("start", "r0-disk0", "--no-wait")
            time.sleep(1)
        finally:
            os.kill(export, signal.SIGCONT)
        seconds, error = timed(lambda: client.pread(4096, 0))
        return error is not None, f"the read took {seconds:.1f} s, with error {error}"


main(scene)
