#!/usr/bin/env python3
# id: tracer-19
"""An ignored signal to a process ends one thread's `epoll_wait` with EINTR while other threads make traced calls. With
CONTROL=1 there are no other threads."""

from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    with PagingRack() as rack:
        status, output = finish(rack.run("64MiB", rack.build("stolen.c"), *["alone"] * CONTROL), 60)
    if status != 0:
        raise SetUpFailed(output)
    return output != "0 of 1000", f"the wait saw {output} ignored signals"


main(test)
