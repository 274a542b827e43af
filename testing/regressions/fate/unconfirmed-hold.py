#!/usr/bin/env python3
# id: fate-k34
# both ways: each freezes a program by its own means
# timing: it times a declaration
"""A `run` that does not confirm its hold delays the declaration by a lease. Its program also runs on past it.

Each thread of `run` is kept stopped as a debugger would keep it, so SIGCONT does not wake it. Then the memory blade of its program is killed.
With CONTROL=1 `run` is left alone.
"""

import ctypes
import os
import subprocess
import time

from harness import CONTROL, SetUpFailed, main
from regressions.fate.area import FateRack, declared, kill, ticks_after, until

SEIZE, INTERRUPT, DETACH = 0x4206, 0x4207, 17


def test():
    ptrace = ctypes.CDLL(None).ptrace
    with FateRack() as rack:
        ticker, log = rack.build("ticker.c", "-O1"), rack.path("ticks")
        run = rack.spawn(
            "run",
            "--local",
            "16MiB",
            "--name",
            "ticker",
            "--fate",
            "process",
            "--memory-on",
            "r0-mem0",
            "--",
            ticker,
            stdout=os.open(log, os.O_WRONLY | os.O_APPEND | os.O_CREAT),
            stderr=subprocess.DEVNULL,
        )
        until("the ticker", lambda: os.path.getsize(log))
        blade = rack.part("r0-mem0")["pid"]
        held = [] if CONTROL else [int(thread) for thread in os.listdir(f"/proc/{run.pid}/task")]
        if any(ptrace(SEIZE, thread, None, None) or ptrace(INTERRUPT, thread, None, None) for thread in held):
            raise SetUpFailed("cannot stop `run`")
        time.sleep(0.1)
        killed = time.time_ns()
        kill(blade)
        when = until("the declaration", lambda: declared(rack, "ticker"))
        time.sleep(5)
        late = ticks_after(log, when)
        for thread in held:
            ptrace(DETACH, thread, None, None)
    delay, over = (when - killed) / 1e6, (late[-1] - when) / 1e6 if late else 0
    return delay > 200 or bool(
        late
    ), f"declared {delay:.0f} ms after the kill; the program printed {len(late)} lines, for {over:.0f} ms, after that"


main(test)
