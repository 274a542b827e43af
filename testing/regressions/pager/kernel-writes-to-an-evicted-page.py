#!/usr/bin/env python3
"""A FUSE server's read and a receive with kernel TLS write to their buffers through plain references, which do not keep a
page from being evicted.

A request is torn only on a kernel that preempts, so any eviction from the server counts too. SCENE=tls, and SCENE=inherited
for a socket from outside the task, need a kernel with TLS, as `testing/guest/guest` has.
CONTROL=1 gives a cap under which nothing is evicted.
"""

import os

from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    with PagingRack() as rack:
        os.mkdir(rack.path("mount"))
        program, scene = rack.build("holders.c"), os.environ.get("SCENE", "fuse")
        rack.wrapper = [program, "tls"] if scene == "inherited" else []
        words = ["mount", os.environ.get("SECONDS_OF_LOAD", "2")] if scene == "fuse" else []
        status, output = finish(rack.run("256MiB" if CONTROL else "2MiB", program, scene, *words), 300)
    if status not in (0, 1):
        raise SetUpFailed(f"status {status}: {output}")
    return status == 1, output


main(test)
