#!/usr/bin/python3
"""A storage blade's disk fills up under a mount. The writer's `fsync` gives EIO, where ENOSPC is due."""

import sys

sys.dont_write_bytecode = True
from harness import CONTROL
from regressions.clients.area import main_with_rack
from regressions.clients.full_mount import fill


def body(rack):
    done = fill(rack)
    is_right = done.returncode == 0 if CONTROL else "No space left" in done.stderr
    return not is_right, f"dd said {done.stderr.splitlines()[0]!r}"


main_with_rack(body)
