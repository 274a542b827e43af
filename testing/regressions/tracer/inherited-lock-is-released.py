#!/usr/bin/env python3
# id: trace-4
"""A wrapper takes a POSIX lock and executes `run`, as `s6-setlock` does. Another process gets that lock while the program
runs. SCENE=unlock is trace-5. With CONTROL=1 the lock belongs to the open file, and not to the process."""

import fcntl
import os
import sys

from harness import CONTROL, FATEWIRE, PagingRack, SetUpFailed, finish, main

LOCK = "import fcntl, os, struct, sys; lock = lambda kind: fcntl.fcntl(9, {}, struct.pack('h30x', kind)); ".format(
    "fcntl.F_OFD_SETLK" if CONTROL else "fcntl.F_SETLK"
)
# Closing any descriptor of the file releases a POSIX lock, so the wrapper leaves a second one.
WRAPPER = LOCK + "lock(fcntl.F_WRLCK); os.execvp(sys.argv[1], sys.argv[1:])"
UNLOCKS = os.environ.get("SCENE") == "unlock"
PROGRAM = LOCK + "lock(fcntl.F_UNLCK); " * UNLOCKS + "print(flush=True); import time; time.sleep(60)"


def is_free(rack):
    with open(rack.path("lock"), "w") as file:
        try:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
    return True


def is_right(rack, *prefix):
    wrapper = "sh", "-c", 'exec "$@" 9>lock 8<lock', "sh", sys.executable, "-c", WRAPPER
    job = rack.run(None, *wrapper, *prefix, sys.executable, "-c", PROGRAM)
    if job.stdout.readline() != "\n":
        raise SetUpFailed("the program did not start")
    was_free = is_free(rack)
    job.terminate(), finish(job, 30)
    return was_free == UNLOCKS and is_free(rack)


def test():
    with PagingRack() as rack:
        if not is_right(rack):
            raise SetUpFailed("it is wrong natively")
        is_wrong = not is_right(rack, FATEWIRE, "run", "--local", "64MiB", "--")
    return is_wrong, f"the lock was {'free' if is_wrong != UNLOCKS else 'held'} while the program ran"


main(test)
