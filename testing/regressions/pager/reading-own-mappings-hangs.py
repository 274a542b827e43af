#!/usr/bin/env python3
# id: pager-4
"""A program that reads each of its own rw-p mappings hangs for ever, with nothing on stderr.

With CONTROL=1 the cap is so large that the process stays small, and has no evictor."""

from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    with PagingRack() as rack:
        status, output = finish(rack.run("1GiB" if CONTROL else "8MiB", rack.build("selfscan.c")), 30)
        print(output)
        if status not in (0, 123, None):
            raise SetUpFailed(f"status {status}")
    return (
        status != 0,
        "it hung for 30 s in the last mapping above" if status is None else f"it ended with status {status}",
    )


main(test)
