#!/usr/bin/env python3
"""A paged process opens or receives a FUSE device, and makes no `mount` of its own. That is also how a CUSE server gets its
device. Its pages go on being evicted until the next scan, so a read on the device can be lost."""

import os

from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    with PagingRack() as rack:
        program = rack.build("late-device.c")
        rack.wrapper = [program, "send"]
        ways = [] if CONTROL else os.environ.get("WAYS", "open recvmsg recvmmsg").split()
        results = [finish(rack.run("2MiB", program, way), 120) for way in ways]
    if any(status not in (0, 1) for status, _ in results):
        raise SetUpFailed(results)
    return any(status for status, _ in results), "; ".join(output for _, output in results)


main(test)
