#!/usr/bin/env python3
# id: fourth-4
"""A process exits while it holds 2,000 shared robust mutexes in as many remote pages. Each must be released, as the
kernel releases up to 2,048. With CONTROL=1 it holds 200."""

from harness import CONTROL, PagingRack, SetUpFailed, finish, main

COUNT = 200 if CONTROL else 2000


def test():
    with PagingRack() as rack:
        status, output = finish(rack.run("24MiB", rack.build("abandoned.c"), COUNT), 120)
    if status != 0:
        raise SetUpFailed(output)
    return int(output) > 0, f"{int(output)} of {COUNT} mutexes stay locked"


main(test)
