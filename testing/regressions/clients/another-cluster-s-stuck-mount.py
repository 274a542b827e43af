#!/usr/bin/python3
"""One cluster's mount is stuck. A second cluster on the host must start and mount a volume, and leave that mount alone.

Its guard is paused. Its process is killed while another keeps the FUSE connection open, so its device never answers, as when
both are stuck in the kernel. CONTROL=1 leaves the mount alive."""

import ctypes
import os
import signal
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, FATEWIRE, SetUpFailed, until, wait
from regressions.clients.area import main_with_rack

PIDFD_GETFD = 438
PR_SET_CHILD_SUBREAPER = 36


def borrow_connection(pid):
    number = next(int(fd.name) for fd in Path(f"/proc/{pid}/fd").iterdir() if os.readlink(fd) == "/dev/fuse")
    borrowed = ctypes.CDLL(None).syscall(PIDFD_GETFD, os.pidfd_open(pid), number, 0)
    if borrowed < 0:
        raise SetUpFailed("cannot borrow the FUSE connection")
    return borrowed


def body(rack):
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)  # The kernel would resume a guard that is orphaned.
    rack.up()
    rack.fw("volume", "create", "data", "--size", "32MiB")
    rack.mount("data", "stuck", "stuck")
    device = os.stat("stuck").st_dev
    waiting = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/inflight")
    server, guard = rack.task("stuck")["pid"], rack.process("guard", "mount")
    connection = borrow_connection(server)
    other = "--dir", rack.path("other")
    try:
        if not CONTROL:
            os.kill(guard, signal.SIGSTOP)
            threads = Path(f"/proc/{guard}/task")
            until("the guard's pause", lambda: all("\tT (" in it.read_text() for it in threads.glob("*/status")), 10)
            os.kill(server, signal.SIGKILL)
            until("the failure", lambda: rack.task("stuck")["state"] == "failed", 10)
        rack.fw("up", "--detach", "--pipelines", 1, *other)
        rack.fw("volume", "create", "data", "--size", "32MiB", *other)
        mount = subprocess.Popen([FATEWIRE, "volume", "mount", "data", "m", *other])
        wait(lambda: mount.poll() is not None, 20)
        status, reads = mount.poll(), int(waiting.read_text().split()[0])
    finally:
        os.close(connection)
        os.kill(guard, signal.SIGCONT)
    rack.fw("down", *other, check=False)
    return status != 0 or reads > 0, f"the second cluster's mount gave {status}; {reads} reads wait for the stuck device"


main_with_rack(body)
