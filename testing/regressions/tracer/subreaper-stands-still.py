#!/usr/bin/env python3
# id: paging-5
"""A subreaper stands still for multiples of 5 s when two of its large children end at about the same time.

With CONTROL=1 it is no subreaper."""

from harness import CONTROL, PagingRack, finish, main


def test():
    with PagingRack() as rack:
        run = rack.run("64MiB", rack.build("reaping.c"), "control" if CONTROL else "trigger")
        status, output = finish(run, 45)
    return status != 0 or float(output.splitlines()[-1].split()[0]) > 4.5, f"status {status}: {output}"


main(test)
