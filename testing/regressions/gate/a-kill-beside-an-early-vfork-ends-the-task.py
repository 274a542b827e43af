#!/usr/bin/env python3
"""A process is killed as it enters madvise, beside a child of vfork that it made while it was small. Its parent should go on."""

import os
import signal

from harness import CONTROL, finish, hold, main, read_proc
from regressions.gate.area import GateRack, new_board, wait_for

READY, GO = range(2)
MADVISE = "28 "


def test():
    with GateRack() as rack:
        board = new_board(rack)
        run = rack.run("32MiB", rack.build("early-guest.c", "-Wl,-z,now"))
        host = wait_for("the process", lambda: board[READY], 120)
        let_go = hold(run.pid)
        board[GO] = 1
        wait_for("its call", lambda: read_proc(host, "syscall").startswith(MADVISE))
        if not CONTROL:
            os.kill(host, signal.SIGKILL)
            wait_for("its end", lambda: "zombie" in read_proc(host, "status") or not read_proc(host, "status"))
        let_go()
        status, output = finish(run, 120)
    return (status, output) != (0, "right"), f"status {status}: {output}"


main(test)
