#!/usr/bin/env python3
# expected to fail: An untraced process that grows under strace or gdb passes its cap, and a few of its calls fail with `ENOSYS`. `run` says so.
# variants: SCENE=grows
"""Under strace, an untraced program's large `mmap` with MAP_POPULATE fails. With SCENE=grows, a program that strace
starts passes its cap. CONTROL=1 leaves out strace."""

import os

from harness import CONTROL, finish, main
from regressions.gate.area import GateRack


def test():
    strace = [] if CONTROL else ["strace", "-f", "-o", "/dev/null"]
    with GateRack() as rack:
        if os.environ.get("SCENE") == "grows":
            status, output = finish(rack.run("8MiB", *strace, rack.build("leaky.c"), "clean"), 60)
            return status != 0 or "past the cap" in output, output
        status, output = finish(rack.run("64MiB", *strace, rack.build("rare.c"), "large_populate"), 60)
    return status != 0, f"status {status}: {output}"


main(test)
