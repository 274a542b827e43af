#!/usr/bin/python3
# id: folder-3
# expected to fail: On a `volume mount`, an `open` with `O_NONBLOCK` waits for a lease.
"""On a mount, an open with O_NONBLOCK waits for another process's lease, where it should fail with EWOULDBLOCK.

CONTROL=1 has the file outside the mount."""

import fcntl
import os
import signal
import subprocess
import sys

sys.dont_write_bytecode = True
from harness import CONTROL, wait
from regressions.clients.area import main_with_rack


def body(rack):
    rack.up()
    rack.fw("volume", "create", "data", "--size", "32MiB")
    rack.mount("data", "m", "m")
    path = "file" if CONTROL else "m/file"
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    held = os.open(path, os.O_RDWR | os.O_CREAT)
    fcntl.fcntl(held, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    opener = subprocess.Popen(["dd", f"if={path}", "iflag=nonblock", "status=none"])
    returned = wait(lambda: opener.poll() is not None, 10)
    os.close(held)
    opener.wait(30)
    return not returned, f"the open {'returned' if returned else 'waited for 10 s, until the lease was given up'}"


main_with_rack(body)
