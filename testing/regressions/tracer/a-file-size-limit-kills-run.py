#!/usr/bin/env python3
# id: trace-13
"""`run` starts under `ulimit -f`. Its program must page, and have that limit. With CONTROL=1 the limit is large."""

import sys

from harness import CONTROL, PagingRack, finish, main

LIMIT = 1 << 30 if CONTROL else 50 << 10
PROGRAM = (
    "import resource; data = b'a' * (64 << 20); print(data.count(b'a'), *resource.getrlimit(resource.RLIMIT_FSIZE))"
)


def test():
    with PagingRack() as rack:
        rack.wrapper = ["prlimit", f"--fsize={LIMIT}", "--core=0"]
        status, output = finish(rack.run("24MiB", sys.executable, "-B", "-c", PROGRAM), 60)
    return status != 0 or f"{64 << 20} {LIMIT} {LIMIT}" not in output, f"status {status}: {output}"


main(test)
