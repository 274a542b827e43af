#!/usr/bin/env python3
"""A program holds a robust mutex in a file, and a private one in a cold page. When its pager is killed, a process outside the task
must find the first released. With CONTROL=1 the cap holds every page."""

import os

from harness import CONTROL, FATEWIRE, PAGE, PagingRack, finish, main, need, until
from regressions.gate.scene import ordinary_run

HOW = os.environ.get("HOW", "holds")


def has_gone(process):
    try:
        return open(f"/proc/{process}/stat").read().rsplit(") ", 1)[1][0] in "ZX"
    except OSError:
        return True


def test():
    with PagingRack() as rack:
        program, file = rack.build("holder.c"), rack.root / "lock"
        file.write_bytes(bytes(PAGE))
        file.chmod(0o666)
        fatewire = ordinary_run(rack) if HOW in ("hides", "spawns") else [FATEWIRE]
        run = rack.run(None, *fatewire, "run", "--local", "256MiB" if CONTROL else "8MiB", "--", program, file, HOW)
        said = run.stdout.readline().split()
        need(len(said) == 2, said)
        run.kill()
        until("the program to end", lambda: has_gone(said[0]), 60)
        _, found = finish(rack.run(None, program, file, "tries"), 30)
        return found != "released", f"the private mutex was {said[1]}, and the shared one is {found}"


main(test)
