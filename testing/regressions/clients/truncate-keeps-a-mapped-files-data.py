#!/usr/bin/python3
# id: guest-2
# both ways: the pager guards mapped files
"""A program empties a `--map` file with `truncate` to zero, and gives it its size again. Both calls succeed, and the old
data is still there. Either call may be refused, as both are on a block device.

CONTROL=1 uses `ftruncate`."""

import sys

sys.dont_write_bytecode = True
from harness import CONTROL, MIB
from regressions.clients.area import main_with_rack

PROGRAM = f"""
import os
fd = os.open("file", os.O_RDWR)
os.write(fd, b"old")
try:
    for size in 0, {MIB}:
        os.truncate({"fd" if CONTROL else "'file'"}, size)
except OSError:
    print("refused")
else:
    print("zeros" if os.pread(fd, 3, 0) == bytes(3) else "old data")
"""


def body(rack):
    rack.up()
    rack.fw("volume", "create", "data", "--size", MIB)
    outcome = rack.fw("run", "--local", "32MiB", "--map", "data:file", "--", sys.executable, "-c", PROGRAM).stdout
    return outcome == "old data\n", f"the outcome of emptying the file: {outcome.strip()}"


main_with_rack(body)
