#!/usr/bin/env python3
"""Eight untraced threads check every read while they discard, move, map over, fork, spawn and take signals."""

import os

from harness import finish, main, tracer_of
from regressions.gate.area import EVERYTHING, GateRack, new_board, wait_for


def test():
    with GateRack() as rack:
        board = new_board(rack)
        run = rack.run("4MiB", rack.build("stress.c"), EVERYTHING, os.environ.get("SECONDS", "4"), options=["--summary"])
        wait_for("the program", lambda: board[2] or run.poll() is not None)
        if run.poll() is None:
            wait_for("a moment at which it is not traced", lambda: tracer_of(board[2]) == 0, 3)
        status, output = finish(run, 120)
    return status != 0 or board[0] > 0, f"status {status}: {output}"


main(test)
