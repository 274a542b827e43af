#!/usr/bin/env python3
# id: client-5
"""A program that a shell has started has 32 workers, which open and close a file until it tells them to stop. Its own
`close` never returns. With CONTROL=1 the workers are idle."""

import sys

sys.dont_write_bytecode = True
from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    with PagingRack() as rack:
        command = f"{rack.build('crowd.c')} 32 {'idle' * CONTROL}; exit $?"
        status, output = finish(rack.run("256MiB", "sh", "-c", command), 12)
        if status in (2, 125):
            raise SetUpFailed(f"status {status}: {output}")
        return status != 0, "a program of 0.3 s " + ("hung" if status is None else f"ended with {status}")


main(test)
