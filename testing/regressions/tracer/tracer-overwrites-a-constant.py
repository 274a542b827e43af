#!/usr/bin/env python3
# id: tracer-16
"""Resuming `ppoll` writes the time left into its argument, even if that is a constant in read-only memory."""

from tracerlib import *


def test():
    with Rack() as rack:
        program = rack.build("constant.c")
        if finish(rack.start(None, program, "child"), 30)[0] != 0:
            raise SetUpFailed("it is wrong natively")
        status, output = finish(rack.start("64MiB", program, "none" if CONTROL else "child"), 30)
        return status != 0, output


main(test)
