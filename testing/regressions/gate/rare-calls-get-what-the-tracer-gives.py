#!/usr/bin/env python3
"""An untraced program does things for which the gate alone is not enough. Each must go as it does under the tracer."""

from harness import finish, main
from regressions.gate.area import GateRack

SCENES = """shared_zeros fixed_shared_zeros populated_pieces namespace_by_clone3 sharer_by_clone3 killed_beside_vfork
dropped_root killed_evictor"""


def test():
    with GateRack() as rack:
        program = rack.build("rare.c")
        ends = {scene: finish(rack.run("8MiB", program, scene), 120) for scene in SCENES.split()}
        ends["under strace"] = finish(rack.run("8MiB", "strace", "-o", "/dev/null", program, "small_populate"), 120)
    wrong = {scene: end for scene, end in ends.items() if end[0] != 0}
    return bool(wrong), f"scenes that went wrong: {wrong}"


main(test)
