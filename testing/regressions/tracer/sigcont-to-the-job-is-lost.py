#!/usr/bin/env python3
# id: paging-6
# variants: JOB=session
"""The whole job gets SIGSTOP, and then SIGCONT just after the timer has woken `run`. The job stays stopped.

With CONTROL=1 the SIGCONT comes well before the timer."""

import os
import random
import signal
import sys
import time

from harness import CONTROL, PagingRack, main


def state(pid):
    with open(f"/proc/{pid}/stat") as file:
        return file.read().rsplit(")", 1)[1].split()[0]


def wait_for(condition, seconds):
    end = time.time() + seconds
    while time.time() < end:
        if condition():
            return True
    return False


def test():
    with PagingRack() as rack:
        # A job with a session of its own is orphaned, and job control cannot stop it.
        group = [sys.executable, "-c", "import os, sys; os.setpgid(0, 0); os.execvp(sys.argv[1], sys.argv[1:])"]
        rack.wrapper = ["setsid"] if os.environ.get("JOB") == "session" else group
        run = rack.run("64MiB", "sh", "-c", "echo; for i in $(seq 100); do sleep 999 & done; echo; wait")
        run.stdout.readline(), run.stdout.readline()
        end, rounds = time.time() + 35, 0
        while time.time() < end:
            rounds += 1
            os.killpg(run.pid, signal.SIGSTOP)
            wait_for(lambda: state(run.pid) == "T", 1)
            wait_for(lambda: state(run.pid) != "T", 0.05 if CONTROL else 1)
            wait_for(lambda: False, random.uniform(0, 0.002))
            os.killpg(run.pid, signal.SIGCONT)
            time.sleep(0.2)
            if not wait_for(lambda: state(run.pid) != "T", 8):
                return True, f"in round {rounds}, run was still stopped 8 s after the job's SIGCONT"
    return False, f"the job went on in all {rounds} rounds"


main(test)
