#!/usr/bin/env python3
# id: field-1
"""Snapshotters and allocators skip a page that `pagemap` shows as neither present nor swapped. So a remote page must show as
swapped: to a read and to `PAGEMAP_SCAN`, to the program and to an outsider, after forks and moves, and while pages are leaving.
With CONTROL=1 the cap holds them all."""

import array
import os
import subprocess

from harness import CONTROL, MODE, PagingRack, finish, main, need, wait

SCENES = "follows-pages written soft-dirty shared busy-read busy-scan busy-seek busy-low-scan relative"


def start(rack, *command, **more):
    return rack.run("256MiB", *command, **more) if CONTROL else rack.run("8MiB", "env", "PAGED=1", *command, **more)


def missed_by_outsider(rack, program):
    is_busy = MODE == "outsider"
    run = start(rack, program, "busy-pose" if is_busy else "pose", stdin=subprocess.PIPE)
    process, offset, pages = map(int, run.stdout.readline().split())
    with open(f"/proc/{process}/pagemap", "rb") as file:
        look = lambda: sum(not entry >> 62 for entry in array.array("Q", os.pread(file.fileno(), 8 * pages, offset)))
        # Only the task's own calls wait for a page that is leaving, as its last ones may still be.
        return wait(look, 3, 0) if is_busy else not wait(lambda: look() == 0, 20) and look()


def test():
    wrong = []
    with PagingRack() as rack:
        program = rack.build("pagemap.c")
        for scene in [] if MODE == "outsider" else os.environ.get("SCENES", SCENES).split():
            need((native := finish(rack.run(None, program, scene), 60)) == (0, "right"), f"natively {scene} gives {native}")
            status, said = finish(start(rack, program, scene), 120)
            need(status in (0, 1), f"{scene} ended with {status}: {said}")
            wrong += [f"{scene}: {said}"] * status
        if "SCENES" not in os.environ and (missed := missed_by_outsider(rack, program)):
            wrong.append(f"an outsider misses {missed} pages")
    return bool(wrong), "; ".join(wrong)


main(test)
