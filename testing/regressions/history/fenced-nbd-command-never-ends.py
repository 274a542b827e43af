#!/usr/bin/python3
# id: history-4
"""An NBD command that the switch refuses as fenced never gets a reply while the export's processor blade is paused.

The manual promises EIO after 30 s without an answer. CONTROL=1 also pauses both switches, so that no refusal comes and the deadline runs out.
"""

import os
import signal
import time

import nbd
from harness import CONTROL, main, until
from regressions.history.area import FaultyRack


def scene():
    with FaultyRack("--processors", 2, "--memory", 2, "--storage", 1, "--pipelines", 2) as rack:
        rack("region", "create", "r", "--size", "1MiB")
        client = nbd.NBD()
        client.connect_uri(rack.export("r", "--name", "e", "--on", "r0-proc0", "--socket", rack.root / "a")[0])
        client.pwrite(b"one!" * 1024, 0)
        paused = [rack.part(name)["pid"] for name in ["r0-proc0"] + ["active", "standby"] * CONTROL]
        try:
            os.kill(paused[0], signal.SIGSTOP)
            until("the declaration", lambda: any(e["event"] == "declared" and "e" in e["tasks"] for e in rack.events()))
            for pid in paused[1:]:
                os.kill(pid, signal.SIGSTOP)
            began, cookie = time.monotonic(), client.aio_pread(nbd.Buffer(4), 0)
            try:
                while time.monotonic() - began < 45:
                    client.poll(100)
                    if client.aio_command_completed(cookie):
                        return True, "the dead task's read was acknowledged"
            except nbd.Error as error:
                return False, f"the read failed after {time.monotonic() - began:.1f} s: {error.string}"
            return True, "the read had no reply after 45 s, and its connection was still open"
        finally:
            for pid in paused:
                os.kill(pid, signal.SIGCONT)


main(scene)
