#!/usr/bin/env python3
"""A program grows a locked mapping while a debugger holds its pager for longer than a call may wait to begin. The kernel fills the
new part before it reports the move. The call must end, and the memory must be right and paged afterwards."""

from harness import children, finish, hold, main, read_proc
from regressions.gate.area import GateRack, new_board, wait_for

READY, GO = range(2)
SCENES = {"anywhere": 1, "in-place": 1, "fixed": 2}


def test():
    with GateRack() as rack:
        program = rack.build("leftovers.c", "-Wl,-z,now")
        tasks = [(new_board(rack), rack.run("8MiB", program, f"locked {scene}")) for scene in SCENES]
        wait_for("the start", lambda: all(board[READY] for board, _ in tasks), 120)
        releases = [hold(run.pid) for _, run in tasks]
        for (board, _), how in zip(tasks, SCENES.values(), strict=True):
            board[GO] = how
        for _, run in tasks:
            [first] = children(run.pid, "leftovers")
            wait_for(
                "the growth", lambda first=first: "512 kB" in read_proc(first, "status").split("VmLck:")[1][:16], 60
            )
        for let_go in releases:
            let_go()
        ends = [finish(run, 60) for _, run in tasks]
    return set(ends) != {(0, "right")}, f"{list(SCENES)} ended with {ends}"


main(test)
