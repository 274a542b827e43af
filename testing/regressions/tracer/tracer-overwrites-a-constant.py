#!/usr/bin/env python3
# id: tracer-16
"""Resuming `ppoll` writes the time left into its argument, even if that is a constant in read-only memory."""

from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    with PagingRack() as rack:
        program = rack.build("constant.c")
        if finish(rack.run(None, program, "child"), 30)[0] != 0:
            raise SetUpFailed("it is wrong natively")
        status, output = finish(rack.run("64MiB", program, "none" if CONTROL else "child"), 30)
        return status != 0, output


main(test)
