#!/usr/bin/python3
# id: audit-3
"""With a patient default class, a standby that starts after the active switch has died leaves the rack without a switch.

The default class has a `silence` of 2 min. Both switches are killed, and only the one that was the standby is started again.
The manual says that no class changes how soon it takes over, but it waits those two minutes, and requests get EIO after 30 s (WAIT=40).
CONTROL=1 leaves the default class as it is.
"""

import os
import signal
import subprocess
import time

import nbd
from harness import CONTROL, FATEWIRE, main, until
from harness.disks import connect
from regressions.history.area import FaultyRack


def scene():
    with FaultyRack("--processors", 1, "--memory", 2, "--storage", 1, "--pipelines", 1) as rack:
        if not CONTROL:
            rack.spec('[class.mirrored]\nsilence = "2m"\nlast_copy_grace = "2m"\n')
        rack("region", "create", "r", "--size", "1MiB")
        client = connect(rack.export("r")[0])
        client.pwrite(b"old" * 1000, 0)
        standby, active = rack.part("standby"), rack.part("active")
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for switch in (standby, active):
                os.kill(switch["pid"], number)
        time.sleep(0.5)
        rack.launch(FATEWIRE, "start", standby["name"], stdout=subprocess.DEVNULL)
        until("the standby to rejoin", lambda: rack.part(standby["name"])["epoch"] > standby["epoch"])
        began, outcome = time.monotonic(), None
        cookie = client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"new" * 1000)), 0)
        while not outcome and time.monotonic() - began < float(os.environ.get("WAIT", "10")):
            client.poll(100)
            try:
                outcome = client.aio_command_completed(cookie) and "was acknowledged"
            except nbd.Error as error:
                outcome = f"failed ({error.string})"
        took = time.monotonic() - began
        return outcome != "was acknowledged", f"{took:.1f} s after the standby rejoined, the write {outcome or 'still waits'}"


main(scene)
