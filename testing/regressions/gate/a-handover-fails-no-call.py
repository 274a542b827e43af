#!/usr/bin/env python3
"""A process is handed over to the tracer while its other threads make calls. None of those may fail, and its next child must
be traced."""

from harness import finish, main
from regressions.gate.area import GateRack


def test():
    with GateRack() as rack:
        command = f"for i in $(seq 30); do {rack.build('handed.c')} || exit; done"
        status, output = finish(rack.run("64MiB", "sh", "-c", command), 120)
    return (status, output) != (0, ""), f"status {status}: {output}"


main(test)
