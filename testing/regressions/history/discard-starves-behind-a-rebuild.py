#!/usr/bin/python3
# id: core-4
"""A discard of a wide range waits for the whole of a rebuild, and fails after 30 s.

One memory blade of a mirrored region is killed, and the other is 20 ms away (`fabric --part`). Reads and writes go on during the rebuild. A discard must not overlap the chunk that is being copied, and the next chunk is locked
before waiting requests are tried. CONTROL=1 kills nothing.
"""

import os
import signal
import time

from harness import CONTROL, main
from harness.disks import connect, timed
from regressions.history.area import FaultyRack

MIB = int(os.environ.get("MIB", "512"))


def scene():
    with FaultyRack("--processors", 1, "--memory", 3, "--storage", 1, "--pipelines", 2) as rack:
        rack("region", "create", "r", "--size", f"{MIB}MiB", "--on", "r0-mem0,r0-mem1")
        client = connect(rack.export("r", "--name", "e", "--socket", rack.root / "a")[0])
        for n in range(MIB):
            client.pwrite(b"x" * (1 << 20), n << 20)
        rack("fabric", *os.environ.get("FABRIC", "--part r0-mem1 --latency 20ms").split())
        if not CONTROL:
            os.kill(rack.part("r0-mem0")["pid"], signal.SIGKILL)
        time.sleep(1)
        write = timed(lambda: client.pwrite(b"y" * 4096, (MIB - 1) << 20))
        trim = timed(lambda: client.trim(MIB << 20, 0))
        return bool(trim[1]), f"a write: {write}; the discard: {trim}; the region is {rack.region('r')['state']}"


main(scene)
