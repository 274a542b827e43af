#!/usr/bin/env python3
"""A task's lease lapses as its command begins. The guard's SIGSTOP arrives once the thread is untraced, and stops it for good.

The window is under a millisecond, so the script makes the lease flicker, in the control page."""

import ctypes
import mmap
import select
import time

from harness import CONTROL, finish, main, read_proc
from regressions.gate.area import GateRack

LEASE, NUDGES = 2, 10
FUTEX, WAKE = 202, 1


def flicker(run):
    find = lambda: [line for line in read_proc(run.pid, "maps").splitlines() if "control-page" in line]
    while not (lines := find()) and run.poll() is None:
        pass
    try:
        with open(f"/proc/{run.pid}/map_files/{lines[0].split()[0]}", "r+b") as file:
            words = (ctypes.c_uint64 * 16).from_buffer(mmap.mmap(file.fileno(), 4096))
    except (IndexError, OSError):
        return
    call, until = ctypes.CDLL(None).syscall, time.monotonic() + 0.2
    while time.monotonic() < until and not select.select([run.stdout], [], [], 0.0002)[0]:
        lease, words[LEASE] = words[LEASE], 0
        call(FUTEX, ctypes.byref(words, 8 * NUDGES), WAKE, 1)
        time.sleep(0.00002)
        words[LEASE] = lease


def test():
    with GateRack() as rack:
        for attempt in range(60):
            run = rack.run("8MiB", "echo", "began")
            if not CONTROL:
                flicker(run)
            status, output = finish(run, 30)
            if status != 0:
                return True, f"start {attempt} gave status {status}: {output!r}"
        return False, "every program began"


main(test)
