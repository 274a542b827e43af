#!/usr/bin/env python3
# id: tenant-3
"""Threads add to a per-CPU counter in restartable sequences (rseq), as TCMalloc does with its free lists. `fatewire resize`
lowers the cap, so the tracer borrows a thread to start an evictor. It puts the thread back in the middle of its sequence,
which the kernel would have restarted, and the other threads' additions are lost. CONTROL=1 leaves the cap alone."""


import sys

sys.dont_write_bytecode = True
import subprocess
import time

from harness import CONTROL, FATEWIRE, PagingRack, SetUpFailed, finish, main


def test():
    with PagingRack() as rack:
        program = rack.build("sequences.c")
        for number in range(5):
            name, pipes = f"job{number}", {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
            job = subprocess.Popen([FATEWIRE, "run", "--local=1GiB", "--name", name, program], env=rack.env, **pipes)
            rack.started.append(job)
            if job.stdout.readline() != "ready\n":
                raise SetUpFailed("the C library has not registered rseq")
            time.sleep(0.2)
            if not CONTROL:
                rack.fw("resize", name, "--local", "16MiB", check=False)
            time.sleep(1)
            status, output = finish(job, 60)
            if status not in (0, 1):
                raise SetUpFailed(f"status {status}")
            if status:
                return True, output
        return False, "no addition was lost in five runs"


main(test)
