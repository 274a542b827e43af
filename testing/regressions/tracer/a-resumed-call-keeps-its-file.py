#!/usr/bin/env python3
"""A blocked call's descriptor is replaced, and then an ignored signal comes. A `sendfile` or a `splice` must go on with its own
regular file, and leave a POSIX lock on that alone. A `read` must not reach the second file, though another process has put that
there, or the first had been made non-blocking. With CONTROL=1 there is no signal."""

from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    with PagingRack() as rack:
        program, wrong = rack.build("kept.c"), []
        for scene in "sendfile", "splice", "lock", "sharer", "flags":
            for cap in None, "64MiB":
                status, output = finish(rack.run(cap, program, scene, *["quiet"] * CONTROL), 60)
                if status not in ((0, 1) if cap else (0,)):
                    raise SetUpFailed(f"{scene}: {output}")
                wrong += [f"{scene}: {output}"] * status
    return bool(wrong), f"wrong scenes: {wrong}"


main(test)
