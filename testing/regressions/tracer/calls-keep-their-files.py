#!/usr/bin/env python3
# id: tracer-2c
"""Each kind of blocked call keeps its file through each way of closing its descriptor, even if that comes at once. With
CONTROL=1 there are no ignored signals."""

from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    with PagingRack() as rack:
        command = [rack.build("closes.c"), *(["quiet"] if CONTROL else [])]
        if finish(rack.run(None, *command), 60)[0] != 0:
            raise SetUpFailed("it is wrong natively")
        status, output = finish(rack.run("64MiB", *command), 60)
    return status != 0, f"status {status}: {output}"


main(test)
