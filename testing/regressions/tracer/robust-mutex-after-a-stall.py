#!/usr/bin/env python3
# id: tracer-8
"""A process that dies while the memory blades are paused for 13 s (within `last_copy_grace`) keeps its shared robust
mutex for ever, though the task goes on. With CONTROL=1 the pause is 3 s."""

import time

from harness import CONTROL, PagingRack, SetUpFailed, finish, main, pause


def test():
    with PagingRack("--processors", "1", "--memory", "2", "--storage", "0") as rack:
        process = rack.run("8MiB", rack.build("robust.c"))
        if "cold" not in process.stdout.readline():
            raise SetUpFailed("the mutex did not become cold")
        time.sleep(1)
        blades = [pid for name, (_, pid) in rack.parts().items() if "mem" in name]
        pause(blades, 3 if CONTROL else 13, lambda: open(rack.path("go"), "w").close())
        time.sleep(2)
        open(rack.path("go-on"), "w").close()
        status, output = finish(process, 40)
        print(output)
        return status not in (0, 123), f"status {status}, and the mutex was {'not ' * ('WRONG' in output)}released"


main(test)
