#!/usr/bin/env python3
# id: shmem-11, K2
"""K2: a process that opens paged shared memory through /proc/PID/map_files reads zeros if `run` is stopped, or held by a debugger, for longer than the lease (45 s),
or at once if `run` is killed while the open waits. CONTROL=1 continues `run` after a second."""

import ctypes
import os
import signal
import threading
import time

from harness import CONTROL, SetUpFailed, verdict
from regressions.shmem.area import SharingRack


def read_all(path, found):
    try:
        with open(path, "rb") as file:
            found.extend(page == bytes(4096) for page in iter(lambda: file.read(4096), b""))
    except OSError as error:
        print("the reader got", error)


zeros = 0
with SharingRack() as rack:
    program = rack.build("shmem-scenes.c")
    for case in ["continued"] if CONTROL else ["killed", "stopped", "held"]:
        run = rack.run("16MiB", program, "wait-for-reader", "trigger", stdin=-1)
        path, found = run.stdout.readline().strip(), []
        if not path.startswith("/proc/"):
            raise SetUpFailed(path)
        if case in ("killed", "held"):
            seize, interrupt, ptrace = 0x4206, 0x4207, ctypes.CDLL(None).ptrace
            if ptrace(seize, run.pid, None, None) or ptrace(interrupt, run.pid, None, None):
                raise SetUpFailed("cannot hold `run`")
            os.waitpid(run.pid, 0)
        else:
            run.send_signal(signal.SIGSTOP)
        reader = threading.Thread(target=read_all, args=(path, found), daemon=True)
        reader.start()
        time.sleep(1)
        if case in ("killed", "continued"):
            run.send_signal(signal.SIGKILL if case == "killed" else signal.SIGCONT)
        reader.join(60)
        print(f"{case}: the reader got {len(found)} pages, {sum(found)} of them zeros")
        zeros += sum(found)
        run.send_signal(signal.SIGKILL if case == "held" else signal.SIGCONT)
        print(run.communicate("\n", timeout=30)[0].strip(), "status", run.returncode)
verdict(zeros > 0, f"{zeros} pages were read as zeros")
