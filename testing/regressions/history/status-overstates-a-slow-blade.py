#!/usr/bin/python3
# id: services-4
"""A volume's blades are paused under a class with a long `silence`, so a write waits and nothing is lost.

`status` calls the volume `unavailable` after a wait that a slow disk would explain, and counts it as broken.
CONTROL=1 leaves the pause out."""

import os
import signal
import threading
import time

import nbd
from harness import CONTROL, main, until
from harness.disks import connect
from regressions.history.area import FaultyRack


def scene():
    with FaultyRack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        rack.spec('[class.mirrored]\nsilence = "5m"\nlast_copy_grace = "5m"\n')
        rack("volume", "create", "data", "--size", "1MiB")
        client = connect(rack.export("data")[0])

        def state():
            status = rack.status()
            if status["volumes"][0]["state"] == "unavailable":
                print(status["volumes"][0]["cause"], status["racks"][0])
            return status["volumes"][0]["state"]

        client.pwrite(b"0" * 4096, 0, nbd.CMD_FLAG_FUA)
        until("an open volume", lambda: state() == "healthy")
        if CONTROL:
            return "broken" in rack.attempt("status").stdout, "nothing was paused"
        pids = [rack.part(f"r0-disk{n}")["pid"] for n in range(2)]
        writer, began = threading.Thread(target=lambda: client.pwrite(b"1" * 4096, 0)), time.monotonic()
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            writer.start()
            until("an outage", lambda: state() == "unavailable")
            waited, said = time.monotonic() - began, rack.attempt("status").stdout
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        writer.join()
        return waited < 3 or "broken" in said, f"unavailable after {waited:.1f} s; {said.splitlines()[0]}"


main(scene)
