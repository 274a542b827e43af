#!/usr/bin/python3
# id: clients-11
"""`fatewire stop` exits 0 when a mount could not write what it had cached.

A file is written and closed, both storage blades are stopped cleanly, and the mount is stopped.
The command must report an error, or the file must be whole afterwards.
The blades start again 33 s later. CONTROL=1 leaves them running."""

import os
import signal
import sys
import time

sys.dont_write_bytecode = True
import subprocess

from harness import CONTROL, FATEWIRE, MIB, say, until, wait
from regressions.clients.area import main_with_rack


def body(rack):
    rack.up()
    path, data = rack.path("mnt"), os.urandom(MIB)
    rack.fw("volume", "create", "data", "--size", "64MiB")
    rack.mount("data", path, "mount")
    time.sleep(7)  # ext4 reads ahead after a first mount, and a read that times out would hide the bug.
    with open(f"{path}/file", "wb") as file:
        file.write(data)
    if not CONTROL:
        rack.signal(signal.SIGTERM, "r0-disk0", "r0-disk1")
        until(
            "the blades to exit",
            lambda: not rack.processes("part", "r0-disk0") + rack.processes("part", "r0-disk1"),
            20,
        )
    argv = ["stop", "mount"]
    start, command = (
        time.time(),
        subprocess.Popen([FATEWIRE, *argv], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True),
    )
    if not CONTROL:
        wait(lambda: command.poll() is not None, 33)
        rack.start("r0-disk0", "r0-disk1")
    said = command.communicate(timeout=150)[0].strip()
    say(
        f"{argv[0]} gave {command.returncode} after {time.time() - start:.0f} s and said {said!r}; the task's status is",
        (rack.task("mount") or {}).get("exit_status"),
    )
    rack.mount("data", rack.path("again"), "again")
    whole = os.path.exists(rack.path("again/file")) and (rack.root / "again/file").read_bytes() == data
    if not whole and command.returncode == 0:
        return True, f"`{argv[0]}` succeeded, and the cached file was lost"
    return False, "the file is whole" if whole else "the command reported the loss"


main_with_rack(body)
