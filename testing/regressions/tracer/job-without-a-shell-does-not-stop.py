#!/usr/bin/env python3
# id: rerun-7
"""A supervisor starts a job in a session of its own, and sends it SIGTSTP. The program tidies up and stops itself with
SIGSTOP, but the supervisor never sees the job stop. With CONTROL=1 the job only has a process group of its own."""

import os
import signal
import subprocess
import sys
import time

from harness import CONTROL, FATEWIRE, PagingRack, SetUpFailed, main

PROGRAM = """
import os, signal, time
signal.signal(signal.SIGTSTP, lambda *_: os.kill(os.getpid(), signal.SIGSTOP))
print(flush=True)
while True:
    time.sleep(0.05)
"""


def stops(rack, *prefix):
    place = {"process_group": 0} if CONTROL else {"start_new_session": True}
    job = subprocess.Popen([*prefix, sys.executable, "-c", PROGRAM], env=rack.env, stdout=subprocess.PIPE, **place)
    rack.started.append(job)
    if job.stdout.readline() != b"\n":
        raise SetUpFailed("the program did not start")
    os.killpg(job.pid, signal.SIGTSTP)
    for _ in range(100):
        if os.waitid(os.P_PID, job.pid, os.WSTOPPED | os.WNOHANG):
            return True
        time.sleep(0.1)
    return False


def test():
    with PagingRack() as rack:
        if not stops(rack):
            raise SetUpFailed("it is wrong natively")
        has_stopped = stops(rack, FATEWIRE, "run", "--local", "64MiB", "--")
    return not has_stopped, "the job " + ("stopped" if has_stopped else "did not stop")


main(test)
