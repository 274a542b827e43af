#!/usr/bin/env python3
# id: trace-1
"""A child's exit ends its parent's `epoll_wait` with EINTR, or its write with a short count, while other threads make
traced calls. With CONTROL=1 there are no children."""

from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    with PagingRack() as rack:
        status, output = finish(rack.run("64MiB", rack.build("spawning.c"), *["childless"] * CONTROL), 120)
    if status != 0:
        raise SetUpFailed(output)
    return output != "0 of 800", f"{output} calls ended early"


main(test)
