#!/usr/bin/env python3
# variants: INSIDE=program
"""`--local auto` grows past a memory cgroup's limit of 128 MiB, and the kernel kills the program. `run` is in that cgroup, or
with INSIDE=program only its program is, as a container's would be. CONTROL=1 gives a fixed cap of 96 MiB."""

import os
import sys

from harness import CONTROL, PagingRack, SetUpFailed, cgroup, finish, main

PROGRAM = """
import time, zlib
data, sums, end = bytes(range(256)) * 1_000_000, set(), time.time() + 6
while time.time() < end:
    sums.add(zlib.crc32(data))
assert len(sums) == 1
"""


def test():
    with PagingRack() as rack, cgroup("memory") as group:
        limits = [file for file in (group / "memory.limit_in_bytes", group / "memory.max") if file.exists()]
        if not limits:
            raise SetUpFailed("a new cgroup has no memory controller here")
        limits[0].write_text("128M")
        enter, inner = ["sh", "-c", 'echo $$ > "$0/cgroup.procs" && exec "$@"', str(group)], []
        (inner if os.environ.get("INSIDE") else rack.wrapper).extend(enter)
        status, output = finish(rack.run("96MiB" if CONTROL else "auto", *inner, sys.executable, "-c", PROGRAM), 120)
    if status not in (0, -9):
        raise SetUpFailed(f"status {status}: {output}")
    return status != 0, f"status {status}"


main(test)
