#!/usr/bin/env python3
# id: resume-1
"""One thread closes pipes of its own. There is no signal and no freeze, yet other threads' calls are cut short.

A `recvmsg` with `MSG_WAITALL` and `SO_PASSCRED` returns too few bytes and no credentials. A `close`
with `SO_LINGER` returns before the peer has the data. CONTROL=1 leaves out the thread that closes pipes.
"""

from harness import CONTROL, PagingRack, SetUpFailed, main
from regressions.tracer.area import play


def test():
    with PagingRack() as rack:
        program, names = rack.build("bystander.c"), ["linger", "credentials"]
        if any(play(rack, program, name, "closes", None) for name in names):
            raise SetUpFailed("a scene is wrong natively")
        wrong = any(play(rack, program, name, "none" if CONTROL else "closes") for name in names * 3)
        return wrong, "a call was cut short" if wrong else "every call was whole"


main(test)
