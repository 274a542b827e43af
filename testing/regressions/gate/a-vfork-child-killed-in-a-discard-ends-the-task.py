#!/usr/bin/env python3
# expected to fail: If an untraced child of `vfork` is killed in a discard or an `mremap`, which POSIX forbids it, the task is ended.
"""A child of vfork is killed as it enters madvise. Its parent should go on."""

import os
import signal

from harness import CONTROL, SetUpFailed, finish, hold, main, read_proc
from regressions.gate.area import GateRack, new_board, wait_for

READY, GO = range(2)
MADVISE = "28 "


def test():
    with GateRack() as rack:
        board = new_board(rack)
        run = rack.run("8MiB", rack.build("leftovers.c", "-Wl,-z,now"), "guest")
        child = wait_for("the child", lambda: board[READY], 120)
        let_go = hold(run.pid)
        board[GO] = 1
        wait_for("its call", lambda: read_proc(child, "syscall").startswith(MADVISE))
        if not CONTROL:
            os.kill(child, signal.SIGKILL)
            wait_for("its end", lambda: "zombie" in read_proc(child, "status"))
        let_go()
        status, output = finish(run, 120)
    if (status, output) != (0, "right") and status != 123:
        raise SetUpFailed(f"the task must end with a named cause, if it does: {status}: {output}")
    return status != 0, f"status {status}: {output}"


main(test)
