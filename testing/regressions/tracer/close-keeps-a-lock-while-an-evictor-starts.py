#!/usr/bin/env python3
# id: tenant-4
"""A threaded program that never forks closes a file, and finds that the file's lock is still held. Another thread has just
mapped enough to need an evictor, whose launcher has a copy of every descriptor. CONTROL=1 maps too little for that."""


import sys

sys.dont_write_bytecode = True
from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    with PagingRack() as rack:
        program = rack.build("unlocker.c")
        for number in range(1, 61):
            status, output = finish(rack.run("256MiB", program, "lock", 1 if CONTROL else 100), 60)
            if status not in (0, 1):
                raise SetUpFailed(f"status {status}: {output}")
            if status:
                return True, f"run {number}: {output}"
        return False, "the lock was always free in 60 runs"


main(test)
