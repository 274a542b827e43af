#!/usr/bin/env python3
"""One thread calls exec while the pager needs others. The new program must be paged, and `run` must end with it."""

from harness import finish, main
from regressions.gate.area import GateRack

SCENES = "exec", "first-execs", "exec-beside-loans", "exec-beside-discards", "exec-beside-handover", "failed-execs"


def test():
    with GateRack() as rack:
        program = rack.build("turns.c")
        started = {scene: rack.run("32MiB", program, scene, 8) for scene in SCENES}
        ends = {scene: finish(process, 60) for scene, process in started.items()}
    return set(ends.values()) != {(0, "right")}, str(ends)


main(test)
