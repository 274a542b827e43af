#!/usr/bin/python3
# id: clients-14
"""A pipelined request past the end of a named region waits 30 s and ends in TimedOut, where the manual says Invalid.

CONTROL=1 passes a range that is out of bounds to a blocking call instead."""

import sys

sys.dont_write_bytecode = True
from harness import CONTROL, sh
from regressions.clients.area import LIBRARY_TASK, main_with_rack


def body(rack):
    program = LIBRARY_TASK
    rack.up()
    rack.fw("region", "create", "output", "--size", "1MiB")
    said = sh(program, "beyond-blocking" if CONTROL else "beyond").stdout
    print(said, rack.fw("status").stdout.splitlines()[0])
    return "TimedOut" in said or "Invalid" not in said, said.splitlines()[-2][:200]


main_with_rack(body)
