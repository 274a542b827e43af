#!/usr/bin/env python3
# id: tracer-13
"""After `waitpid` has returned, a paged child's evictor still holds its address space: its program file is busy, and
the `flock` on a file that it mapped is still held. With CONTROL=1 the child is small, and has no evictor."""

import sys

from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    with PagingRack() as rack:
        program, wrong = rack.build("exits.c"), []
        for scene in sys.argv[1:] or ("busy", "lock"):
            if finish(rack.run(None, program, scene, 16), 60)[0] != 0:
                raise SetUpFailed("the scene is wrong natively")
            status, output = finish(rack.run("64MiB", program, scene, 0 if CONTROL else 16), 60)
            if status not in (0, 1):
                raise SetUpFailed(output)
            print(output)
            wrong += [output] * status
        return bool(wrong), "; ".join(wrong) or "every round was right"


main(test)
