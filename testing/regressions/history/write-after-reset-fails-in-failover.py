#!/usr/bin/python3
# id: history-2
"""A write that begins long after `region reset` has returned fails with EIO if the switch fails over under it.

The task made no request since the reset. A failover is promised to show only as delay. CONTROL=1 leaves out the reset.
"""

import time

import nbd
from harness import CONTROL, main
from regressions.history.area import FaultyRack


def scene():
    with FaultyRack("--processors", 1, "--memory", 2, "--storage", 1, "--pipelines", 2) as rack:
        rack("region", "create", "r", "--size", "1MiB")
        client = nbd.NBD()
        client.connect_uri(rack.export("r", "--socket", rack.root / "a")[0])
        client.pwrite(b"one!" * 1024, 0)
        if not CONTROL:
            rack("region", "reset", "r")
        time.sleep(3)
        rack.inject("0s pause active for 1s\n")
        try:
            client.pwrite(b"two!" * 1024, 0)
        except nbd.Error as error:
            return True, f"a write begun 3 s after the reset failed during a takeover: {error.string}"
        return client.pread(4, 0) != b"two!", "the write was only delayed"


main(scene)
