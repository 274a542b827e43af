#!/usr/bin/python3
# id: verify-1b
"""As verify-1, on a volume and with no taint. A resent write to a hole gets ENOSPC, because other files have filled the disks.
They are deleted, and another task writes and flushes the page. The closed link then delivers the refused write's first sending.

CONTROL=1 leaves the disks their room.
"""

import os
import subprocess
import time

import nbd
from harness import CONTROL, SetUpFailed, inside, main, until
from harness.disks import connect, timed
from regressions.history.area import Hosts

OLD, REFUSED, LATER = (word * 512 for word in (b"old data", b"refused!", b"later ok"))
HOLE = 8 << 20


class SmallDisks(Hosts):
    disks = ()

    def shrink_disks(self):
        self["a"]("down")
        for number in range(2):
            folder = self.root / "a" / "parts" / f"a-r0-disk{number}"
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m,mode=700", "none", folder], check=True)
            self.disks += (folder,)
        self.up("a")
        until("every part", lambda: "rack 0: healthy" in self.attempt("status").stdout, 60)

    def __exit__(self, *more):
        for folder in self.disks:
            subprocess.run(["umount", "--lazy", folder], check=False)
        super().__exit__(*more)


def begin(client, data, offset):
    return client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), offset)


def finish(client, cookie):
    while not client.aio_command_completed(cookie):
        client.poll(-1)


def scene():
    shares = {"a": "switches = 2, memory = 2, storage = 2", "b": "processors = 1"}
    with SmallDisks(shares, {"a": ["ctl0", "ctl1", "ctl2"]}, "b") as rack:
        rack.shrink_disks()
        rack.spec('[class.mirrored]\nsilence = "20s"\n')
        rack("volume", "create", "v", "--size", "512MiB")
        export = lambda name: connect(rack.export("v", "--name", name, "--socket", rack.root / name)[0])
        first, second = map(export, ("first", "second"))
        for client in first, second:
            client.pwrite(OLD, 0)
        for folder in rack.disks * (not CONTROL):
            room = os.statvfs(folder)
            subprocess.run(["fallocate", "-l", str(room.f_bavail * room.f_frsize - (40 << 20)), folder / "other"], check=True)
        for offset in range(16 << 20, 128 << 20, 1 << 16):
            if CONTROL or timed(lambda at=offset: second.pwrite(OLD * 16, at))[1]:
                break
        else:
            raise SetUpFailed("the disks did not fill")

        def links():
            listing = subprocess.run([*inside("b"), "ss", "-Htnp"], capture_output=True, text=True, check=True)
            return [line.split() for line in listing.stdout.splitlines()]

        owner = "pid={},".format(next(task["pid"] for task in rack.status()["tasks"] if task["name"] == "first"))
        ports = [it[3].split(":")[1] for it in links() if owner in it[-1] and it[4].startswith(rack.address["a"])]
        if not ports:
            raise SetUpFailed("the export has no link to the switch")
        rack.hold_up("b", "a", ports)
        timing_out = begin(first, OLD, 0)
        time.sleep(20)
        resent = begin(first, REFUSED, HOLE)
        if not timed(lambda: finish(first, timing_out))[1]:
            raise SetUpFailed("the first write did not time out")
        _, error = timed(lambda: finish(first, resent))
        for folder in rack.disks:
            (folder / "other").unlink(missing_ok=True)
        until("room", lambda: not timed(lambda: second.pwrite(LATER, HOLE))[1])
        second.flush()
        rack.heal()
        deadline = time.monotonic() + 25
        while time.monotonic() < deadline and any(it[3].split(":")[1] in ports and it[2] != "0" for it in links()):
            time.sleep(0.1)
        time.sleep(0.5)
        after = second.pread(4096, HOLE)
        return after != LATER, (
            f"the resent write's error: {error}; a later write was acknowledged and flushed; "
            f"after the network healed the page holds {bytes(after[:8])}"
        )


main(scene)
