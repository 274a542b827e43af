#!/usr/bin/python3
# id: verify-1
"""The network drops one connection's packets, so a port closes that link when a request times out, and sends a later write again
on a new one. The region is tainted by then, and the write gets EIO. After `region untaint` another task writes the page.
The network heals, the closed link delivers the first sending, and the acknowledged write is gone.

CONTROL=1 leaves out the taint, so the resend is applied, and the first sending is known as a duplicate.
"""

import os
import signal
import subprocess
import time

import nbd
from harness import CONTROL, SetUpFailed, inside, main, until
from harness.disks import connect, timed
from regressions.history.area import Hosts

OLD, REFUSED, LATER = (word * 512 for word in (b"old data", b"refused!", b"later ok"))


def begin(client, data, offset):
    return client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), offset)


def finish(client, cookie):
    while not client.aio_command_completed(cookie):
        client.poll(-1)


def scene():
    shares = {"a": "switches = 2, memory = 2, storage = 2", "b": "processors = 1"}
    with Hosts(shares, {"a": ["ctl0", "ctl1", "ctl2"]}, "b") as rack:
        rack.spec('[class.mirrored]\nsilence = "20s"\n[class.output]\ntaintable = true\n[class.reader]\ndepends_on = "nothing"\n')
        rack("region", "create", "r", "--size", "1MiB", "--fate", "output")
        export = lambda name: connect(rack.export("r", "--name", name, "--fate", "reader", "--socket", rack.root / name)[0])
        first, second, crasher = map(export, ("first", "second", "crasher"))
        for client in first, second, crasher:
            client.pwrite(OLD, 0)
        pid = lambda name: next(task["pid"] for task in rack.status()["tasks"] if task["name"] == name)

        def links():
            listing = subprocess.run([*inside("b"), "ss", "-Htnp"], capture_output=True, text=True, check=True)
            return [line.split() for line in listing.stdout.splitlines()]

        owner = f"pid={pid('first')},"
        ports = [it[3].split(":")[1] for it in links() if owner in it[-1] and it[4].startswith(rack.address["a"])]
        if not ports:
            raise SetUpFailed("the export has no link to the switch")
        rack.hold_up("b", "a", ports)
        began, timing_out = time.monotonic(), begin(first, OLD, 4096)
        if not CONTROL:
            os.kill(pid("crasher"), signal.SIGKILL)
            until("the taint", lambda: "is tainted" in rack.attempt("why", "r").stdout, 20)
        time.sleep(max(0, began + 25 - time.monotonic()))
        resent = begin(first, REFUSED, 0)
        if not timed(lambda: finish(first, timing_out))[1]:
            raise SetUpFailed("the first write did not time out")
        _, error = timed(lambda: finish(first, resent))
        if not CONTROL:
            rack("region", "untaint", "r")
        second.pwrite(LATER, 0)
        before = second.pread(4096, 0)
        rack.heal()
        deadline = time.monotonic() + 25
        while time.monotonic() < deadline and any(it[3].split(":")[1] in ports and it[2] != "0" for it in links()):
            time.sleep(0.1)
        time.sleep(0.5)
        after = second.pread(4096, 0)
        return after != LATER, (
            f"the resent write's error: {error}; a later write was acknowledged and read back as {bytes(before[:8])}; "
            f"after the network healed the page holds {bytes(after[:8])}"
        )


main(scene)
