#!/usr/bin/env python3
# id: tracer-10
"""A job that is suspended with Ctrl-Z for 11 s loses processes to SIGKILL when it goes on. With CONTROL=1 it is 3 s."""

import os
import signal
import subprocess
import time

from harness import CONTROL, FATEWIRE, PagingRack, finish, main

JOBS = 12


def test():
    with PagingRack() as rack:
        program, jobs = rack.build("spawners.c"), []
        for _ in range(JOBS):
            job = subprocess.Popen(
                [FATEWIRE, "run", "--local", "64MiB", "--", program],
                env=rack.env,
                cwd=rack.root,
                text=True,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                process_group=0,
            )
            rack.started.append(job), jobs.append(job)
            job.stdout.readline()
            time.sleep(0.5)
            os.killpg(job.pid, signal.SIGTSTP)
        time.sleep(3 if CONTROL else 11)
        open(rack.path("done"), "w").close()
        hurt = 0
        for job in jobs:
            os.killpg(job.pid, signal.SIGCONT)
            status, output = finish(job, 30)
            if status != 0:
                hurt += 1
                print(f"status {status}:", output.replace("\n", "; "))
        return hurt > 0, f"{hurt} of {JOBS} suspended jobs lost a worker"


main(test)
