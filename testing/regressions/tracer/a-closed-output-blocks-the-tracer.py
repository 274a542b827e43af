#!/usr/bin/env python3
# id: client-2
"""One thread writes to its closed standard output, which natively gives `EBADF`. Another maps anonymous shared memory. The
pager's end of the stub's channel takes number 1 meanwhile, so the text fills it, and the tracer waits for ever to send on it.
CONTROL=1 makes the mappings too small to be paged."""

import sys

sys.dont_write_bytecode = True
from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    with PagingRack() as rack:
        program = rack.build("logger.c")
        status, output = finish(rack.run("64MiB", program, 64 if CONTROL else 1024, 1_000_000), 15)
        if status in (2, 125):
            raise SetUpFailed(f"status {status}: {output}")
        return status != 0, "a program of 4 s " + ("hung" if status is None else f"ended with {status}")


main(test)
