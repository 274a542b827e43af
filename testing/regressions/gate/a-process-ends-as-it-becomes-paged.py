#!/usr/bin/env python3
"""Threads make a small process grow while another exits. `run` must end with its program."""

from harness import finish, main
from regressions.gate.area import GateRack


def test():
    with GateRack() as rack:
        program = rack.build("turns.c")
        ends = [finish(rack.run("32MiB", program, scene, 40), 120) for scene in ("exit", "others-exit")]
    return set(ends) != {(0, "right")}, str(ends)


main(test)
