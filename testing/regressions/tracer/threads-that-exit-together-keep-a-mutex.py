#!/usr/bin/env python3
# id: trace-6
"""Several threads call `_exit` at once. A shared robust mutex stays locked for ever if its thread also held one in a remote
page. With CONTROL=1 one thread exits, and so kills the others."""

from tracerlib import *


def test():
    scene = "alone" if CONTROL else os.environ.get("SCENE", "together")
    with Rack() as rack:
        status, output = finish(rack.start("4MiB", rack.build("dying.c"), scene, os.environ.get("ROUNDS", 30)), 300)
    if status != 0:
        raise SetUpFailed(output)
    return output != "0", f"{output} mutexes of dead threads stayed locked"


main(test)
