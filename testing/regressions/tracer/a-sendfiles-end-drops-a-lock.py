#!/usr/bin/env python3
# traced only: the second descriptor is the tracer's
"""The end of a `sendfile` whose file was closed meanwhile releases no POSIX lock on that file, and leaves no descriptor for good."""

from harness import PagingRack, finish, main, need

RIGHT = "0 locks lost, 0 descriptors left"


def test():
    with PagingRack() as rack:
        program = rack.build("a-sendfiles-end-drops-a-lock.c")
        need((native := finish(rack.run(None, program), 120)) == (0, RIGHT), f"natively it gives {native}")
        status, said = finish(rack.run("8MiB", program), 120)
    need(status == 0, f"it ended with {status}: {said}")
    return said != RIGHT, said


main(test)
