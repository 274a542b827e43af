#!/usr/bin/env python3
# id: client-4
"""One thread redirects standard input with `close` and `dup2`. Another maps anonymous shared memory. The `dup2` replaces
the stub's descriptor, so the stub maps the program's file, and writes to the memory change it. CONTROL=1 makes the mappings
too small to be paged."""

import sys

sys.dont_write_bytecode = True
from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    with PagingRack() as rack:
        status, output = finish(rack.run("64MiB", rack.build("redirector.c"), 64 if CONTROL else 1024), 60)
        if status in (2, 125):
            raise SetUpFailed(f"status {status}: {output}")
        return status != 0, f"status {status}: {output or 'the file was unchanged'}"


main(test)
