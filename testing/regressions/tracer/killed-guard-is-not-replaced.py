#!/usr/bin/env python3
# id: trace-11
# timing: it compares a program's last step with its declaration
"""`fw-guard` is killed. Later a debugger holds `run` while its task is declared dead, and the program runs on.

With CONTROL=1 the guard is left alone.
"""

import ctypes
import os
import signal
import sys
import time
from pathlib import Path

from harness import CONTROL, PagingRack, SetUpFailed, finish, main
from regressions.tracer.area import late_lines, outlast_declaration

SEIZE, INTERRUPT, DETACH, ALL_CHILDREN = 0x4206, 0x4207, 17, 0x40000000
PROGRAM = """
import time
data = bytearray(b"x" * 30_000_000)
print("ready", flush=True)
while True:
    print(time.time(), flush=True)
    time.sleep(0.02)
"""


def guards(pid):
    children = " ".join(it.read_text() for it in Path(f"/proc/{pid}/task").glob("*/children")).split()
    return [int(child) for child in children if Path(f"/proc/{child}/comm").read_text() == "fw-guard\n"]


def test():
    ptrace = ctypes.CDLL(None).ptrace
    with PagingRack() as rack:
        run = rack.run("24MiB", sys.executable, "-c", PROGRAM, options=["--name", "ticker"])
        if run.stdout.readline() != "ready\n" or len(guards(run.pid)) != 1:
            raise SetUpFailed("the program or its guard did not start")
        if not CONTROL:
            os.kill(guards(run.pid)[0], signal.SIGKILL)
        time.sleep(2)
        if ptrace(SEIZE, run.pid, None, None) or ptrace(INTERRUPT, run.pid, None, None):
            raise SetUpFailed("cannot attach to run")
        os.waitpid(run.pid, ALL_CHILDREN)
        declared = outlast_declaration(rack, "ticker")
        ptrace(DETACH, run.pid, None, None)
        return late_lines(*finish(run, 30), declared)


main(test)
