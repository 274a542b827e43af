#!/usr/bin/env python3
# id: client-5b
# timing: two signals must come close together
"""A program has 256 workers that keep the tracer busy. A signal that goes to the program and then to `run`, as from
`pkill -f`, arrives twice. With CONTROL=1 there are no workers."""

import sys

sys.dont_write_bytecode = True
import os
import time

from harness import CONTROL, PagingRack, SetUpFailed, finish, main

ROUNDS = 60


def await_stop(pid):
    """Waits until the process has stopped for its signal, or for 10 ms, since the tracer may have resumed it by now."""
    until = time.monotonic() + 0.01
    while time.monotonic() < until:
        with open(f"/proc/{pid}/stat") as stat:
            if stat.read().split()[2] == "t":
                return
        time.sleep(0.0001)


def test():
    with PagingRack() as rack:
        run = rack.run("256MiB", rack.build("tally.c"), 0 if CONTROL else 256)
        line = run.stdout.readline()
        if not line.strip().isdigit():
            raise SetUpFailed(line)
        program = int(line)
        time.sleep(0.5)
        for _ in range(ROUNDS):
            os.kill(program, 40)
            await_stop(program)
            run.send_signal(40)
            time.sleep(0.08)
        os.kill(program, 41)
        status, output = finish(run, 60)
        if status != 0 or not output.isdigit():
            raise SetUpFailed(f"status {status}: {output}")
        # Two copies count as one only within 50 ms, which a loaded host may miss now and then.
        return not ROUNDS <= int(output) <= ROUNDS * 4 // 3, f"{ROUNDS} signals arrived {output} times"


main(test)
