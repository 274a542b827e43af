#!/usr/bin/env python3
# id: client-1
"""One thread writes to its closed standard output, which natively gives `EBADF`. Another maps anonymous shared memory. The
file behind that memory takes number 1 meanwhile, so the text lands in it. CONTROL=1 makes the mappings too small to be paged."""

import sys

sys.dont_write_bytecode = True
from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    with PagingRack() as rack:
        status, output = finish(rack.run("64MiB", rack.build("logger.c"), 64 if CONTROL else 1024, 100), 60)
        if status in (2, 125):
            raise SetUpFailed(f"status {status}: {output}")
        return status != 0, f"status {status}: {output or 'new shared memory was all zeros'}"


main(test)
