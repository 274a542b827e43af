#!/usr/bin/python3
# id: access-6
"""On a mount, opening a file on which another process holds a write lease (as Samba does) fails with EPERM, even for root.

Natively the open waits until the holder gives the lease up. CONTROL=1 uses a plain folder."""

import fcntl
import os
import signal
import sys

sys.dont_write_bytecode = True
from harness import CONTROL, sh
from regressions.clients.area import main_with_rack


def body(rack):
    rack.up()
    rack.fw("volume", "create", "data", "--size", "32MiB")
    os.mkdir("m") if CONTROL else rack.mount("data", "m", "m")
    fd = os.open("m/file", os.O_RDWR | os.O_CREAT)

    def give_up(*_):
        sh("touch", "m/other", timeout=20)  # The holder needs the file system first.
        fcntl.fcntl(fd, fcntl.F_SETLEASE, fcntl.F_UNLCK)

    signal.signal(signal.SIGIO, give_up)
    fcntl.fcntl(fd, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    done = sh("cat", "m/file", check=False)
    os.close(fd)
    return done.returncode != 0, f"cat gave {done.returncode} {done.stderr.strip()}"


main_with_rack(body)
