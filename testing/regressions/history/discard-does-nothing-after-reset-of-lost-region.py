#!/usr/bin/python3
# id: history-5
"""A task that maps a region while it is lost gets no extents, so after `region reset` its discards succeed and do nothing.

The region is lost because the cluster went down and came up again, which loses every region until it is reset.
A program under `run --map` starts, the operator resets the region, and the program writes 16 pages and punches a hole over them.
fallocate returns 0, and the data is still there. CONTROL=1 resets the region before the program starts.
"""

import subprocess
import sys

from harness import CONTROL, FATEWIRE, main, until
from regressions.history.area import FaultyRack

PROGRAM = """
import ctypes, os, sys
print("started", flush=True)
sys.stdin.readline()
fd, libc = os.open(sys.argv[1], os.O_RDWR), ctypes.CDLL(None, use_errno=True)
assert os.pwrite(fd, b"x" * 65536, 0) == 65536 and os.pread(fd, 65536, 0) == b"x" * 65536
result = libc.fallocate(fd, 3, ctypes.c_long(0), ctypes.c_long(65536))  # PUNCH_HOLE | KEEP_SIZE
print(result, os.pread(fd, 65536, 0).count(b"x"))
"""


def scene():
    with FaultyRack("--processors", 1, "--memory", 2, "--storage", 1, "--pipelines", 2) as rack:
        rack("region", "create", "r", "--size", "1MiB")
        rack("down"), rack("up", "--detach")
        until("the region to be lost", lambda: rack.region("r")["state"] == "lost")
        if CONTROL:
            rack("region", "reset", "r")
        path = rack.root / "file"
        program = rack.launch(
            FATEWIRE,
            "run",
            "--local",
            "32MiB",
            "--map",
            f"r:{path}",
            "--",
            sys.executable,
            "-c",
            PROGRAM,
            path,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        if not program.stdout.readline():
            return False, "the lost region could not be mapped"
        if not CONTROL:
            rack("region", "reset", "r")
        answer = program.communicate("\n", timeout=60)[0].split()
        if not answer or answer[0] != "0":
            return False, "the program got an error"
        return answer[
            1
        ] != "0", f"fallocate(PUNCH_HOLE) returned 0, and {answer[1]} of 65536 bytes still read as written"


main(scene)
