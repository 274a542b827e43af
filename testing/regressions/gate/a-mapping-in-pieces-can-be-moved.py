#!/usr/bin/env python3
"""Paging can leave in pieces what is natively one mapping. Each kind of `mremap` must still work on it, traced or not."""

import subprocess

from harness import SetUpFailed, finish, main
from regressions.gate.area import GateRack

MOVES = "grow grow_to_limit in_place fixed same shrink keep refuse"
SCENES = [("locked", move) for move in MOVES.split()]
SCENES += [("touched", "grow"), ("unlike", "refuse"), ("unlike", "same")]


def test():
    ends = {}
    with GateRack() as rack:
        program = rack.build("pieces.c")
        for scene in SCENES:
            if subprocess.run([program, *scene], stdout=subprocess.DEVNULL, check=False).returncode:
                raise SetUpFailed(f"{scene} fails natively")
            for rack.env["FATEWIRE_GATE"] in ["on", "off"]:
                ends[rack.env["FATEWIRE_GATE"], *scene] = finish(rack.run("4MiB", program, *scene), 120)
    wrong = {scene: end for scene, end in ends.items() if end[0] != 0}
    return bool(wrong), f"{len(wrong)} of {len(ends)} scenes went wrong: {wrong}"


main(test)
