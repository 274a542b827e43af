#!/usr/bin/env python3
"""Two processes thrash under one cap. The younger must stand still while the older runs, and finish once that has ended."""

import mmap
import tempfile
import time

from harness import PagingRack, finish, main


def test():
    with PagingRack() as rack, tempfile.NamedTemporaryFile(dir=rack.root) as file:
        file.truncate(4096)
        board = memoryview(mmap.mmap(file.fileno(), 4096)).cast("q")
        process = rack.run("24MiB", "sh", "-c", '"$0" "$1" 1 & "$0" "$1" 2; wait', rack.build("thrash.c"), file.name)
        deadline, since, took_turns = time.monotonic() + 40, [0, 0], False
        while not took_turns and time.monotonic() < deadline:
            time.sleep(0.01)
            steps = list(board[1:3])
            gains = sorted(now - before for now, before in zip(steps, since))
            if gains[0] or not all(steps):
                since = steps
            else:
                took_turns = gains[1] > 3000
        board[0] = 1
        status, output = finish(process, 120)
    return (took_turns, status, output) != (True, 0, "right\nright"), f"took turns: {took_turns}; status {status}: {output}"


main(test)
