#!/usr/bin/env python3
# expected to fail when traced: Without the gate, a call that is resumed can reach another file if an io_uring or another process replaces its descriptor just then.
# loss: another file's data
# race: the close must fall between the tracer's last look and the call's restart
"""An ignored signal interrupts a `read`, and a ring closes its descriptor while the tracer resumes it. The read must not reach the
pipe that takes the number. With CONTROL=1 there is no signal."""

from harness import CONTROL, PagingRack, finish, main, need


def test():
    with PagingRack() as rack:
        program, quiet = rack.build("resumed.c"), ["quiet"] * CONTROL
        status, output = finish(rack.run(None, program, 1, *quiet), 60)
        need(status == 0, f"natively: {output}")
        status, output = finish(rack.run("64MiB", program, 3, *quiet), 60)
        need(status in (0, 1), output)
        return status == 1, output


main(test)
