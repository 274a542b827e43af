#!/usr/bin/env python3
# id: eleventh-1
# timing: two signals must come close together
"""A program with 64 busy workers gets a signal, and so does its `run`, as from `pkill -f`. The program should handle it once,
but often does so twice. The two can always cross, so only one round in ten or more counts. CONTROL=1 leaves out the workers."""

import sys

sys.dont_write_bytecode = True
import os
import select
import signal
import time

from harness import CONTROL, PagingRack, SetUpFailed, main

ROUNDS = 80


def test():
    with PagingRack() as rack:
        run = rack.run("256MiB", rack.build("counter.c"), 0 if CONTROL else 64)
        while not (line := run.stdout.readline()).strip().isdigit():
            if not line:
                raise SetUpFailed("the program did not start")
        output, doubled = run.stdout.fileno(), 0
        for _ in range(ROUNDS):
            os.kill(int(line), signal.SIGUSR1)
            os.kill(run.pid, signal.SIGUSR1)
            if not select.select([output], [], [], 60)[0]:
                return True, "a signal never arrived"
            time.sleep(0.06)
            doubled += os.read(output, 4096) == b"xx"
        return doubled >= ROUNDS // 10, f"{doubled} of {ROUNDS} signals arrived twice"


main(test)
