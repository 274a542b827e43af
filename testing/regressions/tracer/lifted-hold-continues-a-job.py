#!/usr/bin/env python3
# id: record-4b
"""A job is suspended. Its memory blade stalls, and recovers while the hold waits for another task. The job must stay
suspended, and go on at SIGCONT. With CONTROL=1 the blade does not stall."""

import ctypes
import os
import signal
import sys
import time
from pathlib import Path

from harness import CONTROL, PagingRack, SetUpFailed, main, pause

SEIZE, INTERRUPT, DETACH = 0x4206, 0x4207, 17
GROUP = "import os, sys; os.setpgid(0, 0); os.execvp(sys.argv[1], sys.argv[1:])"


def status(pid, field):
    return ("\n" + Path(f"/proc/{pid}/status").read_text()).split(f"\n{field}:")[1].split()[0]


def wait(is_so, what):
    end = time.time() + 20
    while not is_so():
        if time.time() > end:
            raise SetUpFailed("waited in vain for " + what)
        time.sleep(0.002)


def test():
    ptrace = ctypes.CDLL(None).ptrace
    with PagingRack() as rack:
        rack.wrapper, ticks = [sys.executable, "-c", GROUP], Path(rack.root, "ticks")
        options = "--fate", "process", "--memory-on", "r0-mem0"
        job = rack.run("16MiB", "sh", "-c", "echo; while echo >> ticks; do :; done", options=options)
        slow = rack.run("16MiB", "sh", "-c", "echo; exec sleep 100", options=options)
        job.stdout.readline(), slow.stdout.readline()
        wait(ticks.exists, "the first tick")
        os.killpg(job.pid, signal.SIGTSTP)
        wait(lambda: status(job.pid, "State") == "T", "the job to stop")
        blade, size = rack.parts()["r0-mem0"][1], ticks.stat().st_size
        switches = status(job.pid, "voluntary_ctxt_switches")
        # Neither the other `run` nor its guard can confirm the hold.
        children = " ".join(it.read_text() for it in Path(f"/proc/{slow.pid}/task").glob("*/children")).split()
        held = [slow.pid, *(int(child) for child in children if status(child, "Name") == "fw-guard")]
        if any(ptrace(SEIZE, pid, None, None) or ptrace(INTERRUPT, pid, None, None) for pid in held):
            raise SetUpFailed("cannot hold `run`")
        if not CONTROL:
            pause([blade], 0, lambda: wait(lambda: status(job.pid, "voluntary_ctxt_switches") != switches, "the hold"))
        time.sleep(1.5)
        for pid in held:
            ptrace(DETACH, pid, None, None)
        if job.poll() is not None:
            return False, "the blade was declared dead before it could recover"
        if ticks.stat().st_size > size:
            return True, "the suspended job ran again"
        wait(lambda: status(job.pid, "State") == "T", "`run` to stop again")
        os.killpg(job.pid, signal.SIGCONT)
        wait(lambda: ticks.stat().st_size > size, "the job to go on")
    return False, "the job stayed suspended until its SIGCONT"


main(test)
