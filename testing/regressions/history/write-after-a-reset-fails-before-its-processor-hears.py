#!/usr/bin/python3
# id: lease-2
# expected to fail: A write can fail if it meets a takeover just after a `region reset`.
"""`region reset` returns while a processor blade is paused for a moment. A write then begins, meets a takeover, and fails.

A takeover is promised to show only as delay. CONTROL=1 leaves out the reset.
"""

import os
import signal
import time

import nbd
from harness import CONTROL, SetUpFailed, main
from harness.disks import connect, timed
from regressions.history.area import FaultyRack, told


def scene():
    with FaultyRack("--processors", 1, "--memory", 2, "--storage", 1, "--pipelines", 2) as rack:
        rack.spec('[class.patient]\nsilence = "10s"\n')
        rack("region", "create", "r", "--size", "1MiB")
        client = connect(rack.export("r", "--fate", "patient", "--socket", rack.root / "a")[0])
        client.pwrite(b"one!" * 1024, 0)
        processor, switch = rack.part("r0-proc0")["pid"], rack.part("active")["pid"]
        os.kill(processor, signal.SIGSTOP)
        if not CONTROL:
            rack("region", "reset", "r")
        os.kill(switch, signal.SIGSTOP)
        write = client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"two!" * 1024)), 0)
        time.sleep(0.05)
        os.kill(processor, signal.SIGCONT)

        def finish():
            while not client.aio_command_completed(write):
                client.poll(-1)

        _, error = timed(finish)
        os.kill(switch, signal.SIGCONT)
        if deaths := [cause for cause in told(rack, "declared") if "r0-proc0" in cause]:
            raise SetUpFailed(f"the processor blade died: {deaths}")
        return error is not None, f"the write's error: {error}"


main(scene)
