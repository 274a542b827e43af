#!/usr/bin/env python3
# id: pager-3
"""A healthy task is ended with "its private region is full", although it has no quota and the blades are nearly empty.

Workers fill the same buffer with their own data and each forks a helper. Then the first process needs room. No fault is
injected. With CONTROL=1 nobody forks a helper."""

from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    ended = 0
    with PagingRack() as rack:
        program = rack.build("family.c")
        shapes = [(32, 2), (16, 4), (8, 8)]
        for workers, mib in shapes:
            status, output = finish(rack.run("128MiB", program, workers, mib, 0 if CONTROL else 1), 60)
            print(f"{workers} workers of {mib} MiB: status {status}: {output}")
            if status not in (0, 99, 123, None):
                raise SetUpFailed(f"status {status}")
            ended += status != 0
    return ended > 0, f"{ended} of {len(shapes)} healthy tasks did not end rightly"


main(test)
