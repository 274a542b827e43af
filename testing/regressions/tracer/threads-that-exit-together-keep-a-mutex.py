#!/usr/bin/env python3
# id: trace-6
"""Several threads call `_exit` at once. A shared robust mutex stays locked for ever if its thread also held one in a remote
page. With CONTROL=1 one thread exits, and so kills the others."""

import os

from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    scene = "alone" if CONTROL else os.environ.get("SCENE", "together")
    with PagingRack() as rack:
        status, output = finish(rack.run("4MiB", rack.build("dying.c"), scene, os.environ.get("ROUNDS", "30")), 300)
    if status != 0:
        raise SetUpFailed(output)
    return output != "0", f"{output} mutexes of dead threads stayed locked"


main(test)
