#!/usr/bin/env python3
# id: rerun-3
"""A wrapper takes a POSIX lock and executes `run`. The program locks the same file, which natively succeeds at once, and
waits for ever. With CONTROL=1 the wrapper takes no lock."""

import sys

from harness import CONTROL, FATEWIRE, PagingRack, SetUpFailed, finish, main

LOCK = "import fcntl, os, sys; fcntl.lockf(9, fcntl.LOCK_EX); "
WRAPPER = ("import os, sys; " if CONTROL else LOCK) + "os.execvp(sys.argv[1], sys.argv[1:])"


def play(rack, *prefix):
    wrapper = "sh", "-c", 'exec "$@" 9>lock', "sh", sys.executable, "-c", WRAPPER
    return finish(rack.run(None, *wrapper, *prefix, sys.executable, "-c", LOCK), 15)


def test():
    with PagingRack() as rack:
        if play(rack)[0] != 0:
            raise SetUpFailed("it is wrong natively")
        status, output = play(rack, FATEWIRE, "run", "--local", "64MiB", "--")
    if status:
        raise SetUpFailed(output)
    return status is None, "the program " + ("waited for its own lock" if status is None else "got its lock")


main(test)
