#!/usr/bin/env python3
"""A process that may dump core becomes paged, and so traced, while its other threads map memory and make threads."""

from harness import finish, main
from regressions.gate.area import GateRack


def test():
    with GateRack() as rack:
        status, output = finish(rack.run("32MiB", rack.build("turns.c"), "core", 20), 60)
    return (status, output) != (0, "right"), f"status {status}: {output}"


main(test)
