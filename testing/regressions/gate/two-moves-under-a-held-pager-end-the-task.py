#!/usr/bin/env python3
# expected to fail: If a debugger holds `run` for 10 s while two threads of one untraced process fork or call `mremap`, the task is ended.
# race: on a busy machine a thread may reach its call too late
"""Two threads call mremap while a debugger holds their pager for longer than a call may wait to begin. The task should go on."""

import time

from harness import finish, hold, main
from regressions.gate.area import GateRack, new_board, wait_for

READY, GO = 0, 3


def test():
    with GateRack() as rack:
        board = new_board(rack)
        run = rack.run("8MiB", rack.build("overdue.c", "-Wl,-z,now"), "2:move")
        wait_for("both threads", lambda: board[READY] == 2, 120)
        let_go = hold(run.pid)
        board[GO] = 1
        time.sleep(12)
        let_go()
        status, output = finish(run, 120)
    return (status, output) != (0, "right"), f"status {status}: {output}"


main(test)
