#!/usr/bin/env python3
"""One thread calls exec while another starts their process's evictor. The new program has a child that it never made."""

from harness import PagingRack, finish, main


def test():
    with PagingRack() as rack:
        status, output = finish(rack.run("32MiB", rack.build("exec-beside-launch.c")), 300)
        return status != 0, f"status {status}: {output}"


main(test)
