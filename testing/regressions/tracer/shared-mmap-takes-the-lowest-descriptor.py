#!/usr/bin/env python3
# id: tenant-6
"""One thread calls `close(0)` and `open`, to redirect standard input. Another only maps anonymous shared memory, for which
the stub opens descriptors in the program's own table. One of those takes number 0, so the file gets another. CONTROL=1
makes the mappings too small to be paged."""

import sys

sys.dont_write_bytecode = True
import os

from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    with PagingRack() as rack:
        command = rack.build("lowest.c"), 64 if CONTROL else 1024, os.environ.get("NUMBER", "0")
        status, output = finish(rack.run("64MiB", *command), 120)
        if status not in (0, 1):
            raise SetUpFailed(f"status {status}: {output}")
        return status != 0, output or "`open` always gave that number"


main(test)
