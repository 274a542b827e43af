#!/usr/bin/env python3
# id: tracer-14
"""`fatewire debug` changes a variable that is in a register while its thread waits in `epoll_wait`, and the change is
undone when the call returns. With CONTROL=1 the thread is in `nanosleep`."""

import time

from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    with PagingRack() as rack:
        process = rack.run("64MiB", rack.build("variable.c", "-g"), "sleep" if CONTROL else "epoll")
        pid = process.stdout.readline().strip()
        time.sleep(0.3)
        seen = rack.fw(
            "debug", pid, "--", "-batch", "-ex", "set var limit = 42", "-ex", "print limit", timeout=60, check=False
        )
        if "= 42" not in seen.stdout:
            raise SetUpFailed("gdb did not change it: " + seen.stdout + seen.stderr)
        output = finish(process, 30)[1]
        return output != "limit is 42", f"gdb set it to 42, and the program says: {output}"


main(test)
