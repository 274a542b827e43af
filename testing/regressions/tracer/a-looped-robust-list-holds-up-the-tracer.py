#!/usr/bin/env python3
# id: trace-14
"""Threads exit with a robust list that loops, as those of `stress-ng --pthread` do. The tracer must not walk round and
round it, since every other thread waits meanwhile. With CONTROL=1 no list loops."""

from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    with PagingRack() as rack:
        status, output = finish(rack.run("64MiB", rack.build("looped.c"), int(not CONTROL)), 120)
    if status != 0:
        raise SetUpFailed(output)
    empty, looped = map(int, output.split())
    return looped > 10 * empty, f"a thread takes {empty} us with an empty list, and {looped} us with the other"


main(test)
