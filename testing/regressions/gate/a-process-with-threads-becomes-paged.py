#!/usr/bin/env python3
"""A process outgrows its cap while its other threads map, move, discard, fork and make threads."""

import os

from harness import finish, main
from regressions.gate.area import GateRack


def test():
    with GateRack() as rack:
        status, output = finish(rack.run("32MiB", rack.build("growing.c"), os.environ.get("ROUNDS", "6")), 200)
    return (status, output) != (0, "right"), f"status {status}: {output}"


main(test)
