#!/usr/bin/env python3
# id: tenant-8
"""With no fault, a program gets SIGSEGV on a page that it has just mapped writable. The evictor tries to remap a read-only
victim that has become writable. That fails after the kernel has unmapped the target, in the stub's scratch area. Another
thread's `mmap` gets the hole, and the evictor then maps its scratch area over it. CONTROL=1 keeps the memory writable."""

import sys

sys.dont_write_bytecode = True
from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    with PagingRack() as rack:
        status, output = finish(rack.run("8MiB", rack.build("flipper.c"), 15, 3 if CONTROL else 1), 120)
        if status in (2, 125):
            raise SetUpFailed(output)
        return status != 0, f"status {status}: {output}"


main(test)
