#!/usr/bin/env python3
# id: trace-2
"""A `sendfile`, a `splice` or a wait for a lock goes on with another file that has taken its regular file's number.
SCENES=ring is trace-3. With CONTROL=1 no ignored signal interrupts the call."""

import os

from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    with PagingRack() as rack:
        program, wrong = rack.build("replaced.c"), []
        for scene in os.environ.get("SCENES", "sendfile splice flock fcntl").split():
            for cap in None, "64MiB":
                status, output = finish(rack.run(cap, program, scene, *["quiet"] * CONTROL), 60)
                print(scene, "under run:" if cap else "natively:", output)
                if status not in ((0, 1) if cap else (0,)):
                    raise SetUpFailed(output)
                wrong += [scene] * status
    return bool(wrong), f"calls that reached the second file: {wrong}"


main(test)
