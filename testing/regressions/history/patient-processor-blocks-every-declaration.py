#!/usr/bin/python3
# id: audit-1
"""After a host is lost with the active switch and a patient processor, no death in the rack is declared.

r0-proc0 runs one task of a class with a `silence` of 2 min, which maps nothing. It is killed together with the active
switch and a memory blade. An export of the default class on r0-proc1 then writes to a mirrored region that had a copy on
that blade. The blade stays undeclared until the processor's `silence` is over, so the write gets EIO after 30 s (WAIT=40).
With MODE=maps that task maps the region, and fails with the blade if it has touched it. CONTROL=1 gives that one task the default
class.
"""

import os
import signal
import time

import nbd
from harness import CONTROL, main
from harness.disks import connect
from regressions.history.area import FaultyRack


def scene():
    with FaultyRack("--processors", 2, "--memory", 3, "--storage", 1, "--pipelines", 1) as rack:
        maps = os.environ.get("MODE") == "maps"
        rules = 'dies_on = "any_copy"\ndepends_on = "touched"\n' if maps else ""
        rack.spec('[class.patient]\nsilence = "2m"\nlast_copy_grace = "2m"\n' + rules)
        rack("region", "create", "r", "--size", "1MiB")
        fate = "mirrored" if CONTROL else "patient"
        if maps:
            rack.export("r", "--name", "idle", "--fate", fate, "--on", "r0-proc0", "--socket", rack.root / "idle")
        else:
            rack("run", "--local", "16MiB", "--detach", "--fate", fate, "--on", "r0-proc0", "--", "sleep", 300)
        client = connect(rack.export("r", "--on", "r0-proc1")[0])
        client.pwrite(b"old" * 1000, 0)
        time.sleep(1)
        blade = rack.region("r")["blades"][0]
        pids = [rack.part(name)["pid"] for name in ("r0-proc0", "active", blade)]
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for pid in pids:
                os.kill(pid, number)
        began, outcome = time.monotonic(), None
        cookie = client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"new" * 1000)), 0)
        while not outcome and time.monotonic() - began < float(os.environ.get("WAIT", "10")):
            client.poll(100)
            try:
                outcome = client.aio_command_completed(cookie) and "was acknowledged"
            except nbd.Error as error:
                outcome = f"failed ({error.string})"
        took = time.monotonic() - began
        state = rack.part(blade)["state"]
        return outcome != "was acknowledged", f"after {took:.1f} s the write {outcome or 'still waits'}, and {blade} is {state}"


main(scene)
