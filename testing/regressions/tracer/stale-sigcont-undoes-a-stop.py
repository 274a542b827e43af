#!/usr/bin/env python3
# id: record-4
"""The whole job gets SIGCONT, and SIGSTOP a moment later. When its timer wakes `run`, it forwards the old SIGCONT, and the
stopped job runs again.

With CONTROL=1 the job gets only SIGSTOP."""

import os
import random
import signal
import sys
import time

from harness import CONTROL, PagingRack, SetUpFailed, main

TICKER = "import os, sys, time\nfile = open(sys.argv[1], 'wb', 0)\nprint(flush=True)\nwhile file.write(b'.'): time.sleep(0.01)"
GROUP = "import os, sys; os.setpgid(0, 0); os.execvp(sys.argv[1], sys.argv[1:])"


def test():
    with PagingRack() as rack:
        rack.wrapper = [sys.executable, "-c", GROUP]
        files = [os.path.join(rack.root, f"ticks{number}") for number in range(12)]
        runs = [rack.run("64MiB", sys.executable, "-c", TICKER, file) for file in files]
        if any(run.stdout.readline() != "\n" for run in runs):
            raise SetUpFailed("a program did not start")
        for rounds in range(1, 7):
            for run in runs:
                if not CONTROL:
                    os.killpg(run.pid, signal.SIGCONT)
                    time.sleep(random.uniform(0, 0.0002))
                os.killpg(run.pid, signal.SIGSTOP)
            time.sleep(1.5)
            before = list(map(os.path.getsize, files))
            time.sleep(0.5)
            if running := sum(os.path.getsize(file) > size + 5 for file, size in zip(files, before)):
                return True, f"in round {rounds}, {running} of {len(runs)} jobs were running 2 s after their SIGSTOP"
            for run in runs:
                os.killpg(run.pid, signal.SIGCONT)
            time.sleep(0.5)
    return False, "every job stayed stopped"


main(test)
