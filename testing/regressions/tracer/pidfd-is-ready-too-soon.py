#!/usr/bin/env python3
# id: tracer-15
"""A child's pidfd is readable, and yet `waitpid` with WNOHANG says that it still runs. With CONTROL=1 it runs natively."""

from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    with PagingRack() as rack:
        status, output = finish(rack.run(None if CONTROL else "64MiB", rack.build("exits.c"), "pidfd", 0), 60)
        if status not in (0, 1):
            raise SetUpFailed(output)
        return status == 1, output


main(test)
