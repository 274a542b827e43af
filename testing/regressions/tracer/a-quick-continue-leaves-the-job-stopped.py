#!/usr/bin/env python3
# id: again-1
"""A job gets SIGTSTP and at once SIGCONT, as from `kill -TSTP %1; kill -CONT %1`. Its first process stays stopped.

`run` keeps running, so a shell would not see the job stop. CONTROL=1 sends only the SIGCONT.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from harness import CONTROL, FATEWIRE, PagingRack, SetUpFailed, main

PROGRAM = """
import os, time
ticks = os.open("ticks", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
while True:
    os.write(ticks, b".")
    time.sleep(0.002)
"""


def goes_on(ticks, seconds):
    size, deadline = ticks.stat().st_size, time.monotonic() + seconds
    while ticks.stat().st_size < size + 5:
        if time.monotonic() > deadline:
            return False
        time.sleep(0.005)
    return True


def stuck_in_round(rack, prefix, seconds):
    ticks = Path(rack.root, "ticks")
    ticks.write_text("")
    job = subprocess.Popen([*prefix, sys.executable, "-c", PROGRAM], env=rack.env, cwd=rack.root, process_group=0)
    try:
        if not goes_on(ticks, 30):
            raise SetUpFailed("the program did not start")
        rounds, deadline = 0, time.monotonic() + seconds
        while time.monotonic() < deadline:
            rounds += 1
            if not CONTROL:
                os.killpg(job.pid, signal.SIGTSTP)
            gap = time.monotonic() + rounds % 30 * 10e-6
            while time.monotonic() < gap:
                pass
            os.killpg(job.pid, signal.SIGCONT)
            if not goes_on(ticks, 10):
                return rounds
        return None
    finally:
        job.kill()
        job.wait()


def test():
    with PagingRack() as rack:
        if stuck_in_round(rack, [], 2):
            raise SetUpFailed("the program stayed stopped natively")
        stuck = stuck_in_round(rack, [FATEWIRE, "run", "--local", "64MiB", "--"], 12)
        return bool(stuck), f"the program stayed stopped in round {stuck}" if stuck else "the program always went on"


main(test)
