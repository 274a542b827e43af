#!/usr/bin/env python3
# variants: FAULT=lease
"""Idle programs must come to doze, with one thread in `run`. They must then wake to the right memory after a takeover, get each
signal once, die of a notice, and (with FAULT=lease) not run once their silent processor blade has been declared dead."""

import os
import signal
import struct
import sys
import time

from harness import children, finish, main, pause, read_proc
from regressions.gate.area import GateRack, wait_for

PROGRAM = """
import os, signal, zlib
ORDERS = {signal.SIGRTMIN, signal.SIGRTMIN + 1}
signal.pthread_sigmask(signal.SIG_BLOCK, ORDERS)
data = os.urandom(24 << 20)
whole = zlib.crc32(data)
print(os.getpid(), flush=True)
while signal.sigwait(ORDERS) == signal.SIGRTMIN:
    os.write(1, b"woke\\n")
print(zlib.crc32(data) == whole)
"""
WAKE, CHECK = signal.SIGRTMIN, signal.SIGRTMIN + 1
# Where the control page has the gauge `Dozing`.
DOZING = 12 * 8


def dozes(run):
    [line] = [line for line in read_proc(run.pid, "maps").splitlines() if "control-page" in line]
    with open(f"/proc/{run.pid}/map_files/{line.split()[0]}", "rb") as page:
        return struct.unpack_from("Q", page.read(4096), DOZING) != (0,) and "Threads:\t1\n" in read_proc(
            run.pid, "status"
        )


def start_dozers(rack, cap, names):
    rack.wrapper = ["setsid"]
    runs = [rack.run(cap, sys.executable, "-c", PROGRAM, options=["--name", name]) for name in names]
    for run in runs:
        run.program = int(run.stdout.readline())
    wait_for("every task's doze", lambda: time.sleep(0.1) or all(map(dozes, runs)), 120)
    return runs


def without_a_lease(rack):
    # All of its memory is local, so nothing but the freeze can stop it.
    [run] = start_dozers(rack, "256MiB", ["dozer"])

    def wake_it_when_dead():
        wait_for("the declaration", lambda: "task dozer failed" in rack.fw("why", "dozer", check=False).stdout)
        os.kill(run.program, WAKE)

    pause([rack.parts()["r0-proc0"][1]], 1, wake_it_when_dead)
    status, output = finish(run, 60)
    return status != 123 or "woke" in output, f"status {status}: {output!r}"


def through_a_takeover(rack):
    *runs, doomed = start_dozers(rack, "12MiB", ["alone", "group", "stale", "stopped", "doomed"])
    alone, group, stale, stopped = runs
    os.kill(next(pid for role, pid in rack.parts().values() if role == "active"), signal.SIGKILL)
    os.kill(alone.program, WAKE)
    os.killpg(group.pid, WAKE)
    [guard] = children(stale.pid, "fw-guard")
    os.kill(guard, WAKE)
    wait_for("the guard's discarding of its signal", lambda: "ShdPnd:\t" + "0" * 16 in read_proc(guard, "status"))
    os.kill(stale.pid, WAKE)
    os.kill(stopped.pid, signal.SIGSTOP)
    os.kill(stopped.program, WAKE)
    for run in runs:
        os.kill(run.pid, CHECK)
    ends = [finish(run, 60) for run in runs]
    ends = [(status, [line for line in text.splitlines() if not line.startswith("fatewire:")]) for status, text in ends]
    wait_for("the last task's doze", lambda: dozes(doomed), 120)
    for name, (_, pid) in rack.parts().items():
        if "mem" in name:
            os.kill(pid, signal.SIGKILL)
    status, _ = finish(doomed, 60)
    is_right = ends == [(0, ["woke", "True"])] * len(runs) and status == 123
    return not is_right, f"the woken gave {ends}; the last ended with {status}"


def test():
    with GateRack() as rack:
        return (without_a_lease if os.environ.get("FAULT") == "lease" else through_a_takeover)(rack)


main(test)
