#!/usr/bin/env python3
# id: rerun-1
# timing: each child must outlast its parent's stop, or the open bug of an-ignored-signal-tears-a-write-to-a-terminal shows
"""Two threads write records to a terminal, which takes one write at a time. A third waits for children, and at their
exits the records get mixed. Other scripts set SCENE or TRIGGER. With CONTROL=1 there are no children."""

import os

from harness import CONTROL, PagingRack, SetUpFailed, finish, main

SCENE = os.environ.get("SCENE", "terminal")
TRIGGER = os.environ.get("TRIGGER", "children")
TIMES = 0 if CONTROL else {"children": 200, "brief": 2000, "closes": 1000, "signals": 500}[TRIGGER]


def test():
    with PagingRack() as rack:
        command = rack.build("disturbed.c"), SCENE, TIMES, TRIGGER
        if finish(rack.run(None, *command), 120)[0] != 0:
            raise SetUpFailed("it is wrong natively")
        status, output = finish(rack.run("256MiB", *command), 120)
    if status not in (0, 1):
        raise SetUpFailed(output)
    return status == 1, f"{SCENE}: {output}"


main(test)
