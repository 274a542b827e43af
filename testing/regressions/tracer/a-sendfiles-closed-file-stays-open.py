#!/usr/bin/env python3
"""A file that was closed during another thread's `sendfile` is released when that ends, with its `flock`."""

from harness import PagingRack, finish, main, need


def test():
    with PagingRack() as rack:
        program = rack.build("a-sendfiles-closed-file-stays-open.c")
        need((native := finish(rack.run(None, program), 30)) == (0, "right"), f"natively it gives {native}")
        status, said = finish(rack.run("8MiB", program), 30)
    need(status == 0, f"it ended with {status}: {said}")
    return said != "right", said


main(test)
