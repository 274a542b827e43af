#!/usr/bin/env python3
# id: paging-4
"""An ignored signal cuts a blocking `send` short in a server with one thread, which closes no descriptor that is in use.

With CONTROL=1 there is no signal."""

from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    with PagingRack() as rack:
        command = [rack.build("in-turn.c"), "control" if CONTROL else "trigger"]
        if finish(rack.run(None, *command), 25)[0] != 0:
            raise SetUpFailed("the scene is wrong natively")
        status, output = finish(rack.run("256MiB", *command), 25)
        print(status, output)
    return status != 0, f"{output.count('WRONG')} of 30 replies were cut short"


main(test)
