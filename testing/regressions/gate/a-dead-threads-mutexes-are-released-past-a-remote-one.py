#!/usr/bin/env python3
"""A thread is killed while one of its robust mutexes is in a remote page, where the kernel's walk of its list stops.
The shared mutex that it locked earlier must be released all the same."""

from harness import finish, main
from regressions.gate.area import GateRack, new_board

SCENES = ["kill", "exit", "exec", "kill behind", "exec behind", "kill behind inherit"]


def test():
    with GateRack() as rack:
        program, runs = rack.build("leftovers.c"), {}
        for scene in SCENES:
            new_board(rack)
            runs[scene] = rack.run("8MiB", program, f"mutex {scene}")
        wrong = {scene: end for scene, run in runs.items() if (end := finish(run, 120)) != (0, "right")}
    return bool(wrong), f"{len(wrong)} of {len(SCENES)} scenes went wrong: {wrong}"


main(test)
