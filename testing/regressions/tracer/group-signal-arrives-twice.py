#!/usr/bin/env python3
# id: tracer-7
"""One SIGTERM to the job's process group, as from `kill %1`, reaches the program twice unless its first thread takes
it in a handler. With CONTROL=1 the signal goes to `run` alone."""

import os
import signal
import subprocess
import time

from harness import CONTROL, FATEWIRE, PagingRack, SetUpFailed, main

ROUNDS = 30


def doubles(rack, program, way, prefix):
    process = subprocess.Popen(
        [*prefix, program, way],
        env=rack.env,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        start_new_session=True,
    )
    rack.started.append(process)
    copies = []
    for _ in range(ROUNDS):
        if process.stdout.readline() != "ready\n":
            raise SetUpFailed("the program ended")
        time.sleep(0.1)
        (os.kill if CONTROL else os.killpg)(process.pid, signal.SIGTERM)
        time.sleep(0.15)
        process.stdin.write("?"), process.stdin.flush()
        copies.append(int(process.stdout.readline()))
    process.communicate(timeout=30)
    print(
        f"{way}, {'under run' if prefix else 'natively'}: {sum(count > 1 for count in copies)} of {ROUNDS} signals came twice"
    )
    return sum(count > 1 for count in copies)


def test():
    with PagingRack() as rack:
        program = rack.build("group.c")
        if doubles(rack, program, "signalfd", []):
            raise SetUpFailed("it is wrong natively")
        total = sum(
            doubles(rack, program, way, [FATEWIRE, "run", "--local", "64MiB", "--"])
            for way in ("handler", "thread", "signalfd")
        )
        return total > 0, f"{total} of {3 * ROUNDS} signals came twice"


main(test)
