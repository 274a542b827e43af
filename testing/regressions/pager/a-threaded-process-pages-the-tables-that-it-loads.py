#!/usr/bin/env python3
"""A process with busy threads loads a library. Its relocated table must go remote, and come back right."""

from harness import PagingRack, finish, main


def test():
    with PagingRack() as rack:
        library = rack.build("bigtable.c", "-shared", "-fPIC", "-Wl,-z,relro,-z,now", name="libbig.so")
        status, output = finish(rack.run("16MiB", rack.build("threadload.c"), library), 180)
    return (status, output) != (0, "right"), f"status {status}: {output}"


main(test)
