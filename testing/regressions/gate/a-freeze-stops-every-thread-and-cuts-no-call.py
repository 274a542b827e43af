#!/usr/bin/env python3
# variants: HELD=pager HELD=porter
# timing: the lease must lapse within a second
"""The lease of an untraced program lapses while its threads compute or block. None may run until it is back, no call may
return, and no thread may sleep in the gate for long at a time. HELD names a process that a debugger holds meanwhile."""

import os
import signal
import time

from harness import finish, hold, main, pause, read_proc
from regressions.gate.area import GateRack, new_board, porter_of_only_task, wait_for

HELD = os.environ.get("HELD")


def switches_of(pid):
    return int(read_proc(pid, "status").split("\nvoluntary_ctxt_switches:")[1].split()[0])


def test():
    with GateRack() as rack:
        board = new_board(rack)
        run = rack.run("256MiB", rack.build("blocked.c"))
        wait_for("both processes", lambda: board[0] and board[1])
        threads = os.listdir(f"/proc/{board[3]}/task")
        wait_for("the calls", lambda: sum("State:\tS" in read_proc(thread, "status") for thread in threads) == 8)
        found = rack.parts()
        held = {"pager": run.pid, "porter": porter_of_only_task(found["r0-proc0"][1])[0]}.get(HELD)
        faults = []

        def watch():
            let_go = hold(held) if held else lambda: None
            time.sleep(1)
            stamps, switches = board[:2].tolist(), switches_of(board[2])
            time.sleep(1.5)
            if board[:2].tolist() != stamps:
                faults.append("it ran without a lease")
            if HELD != "porter" and switches_of(board[2]) == switches:
                faults.append("a thread slept in the gate for 1.5 s")
            let_go()

        pause([pid for role, pid in found.values() if role in ("active", "standby")], 0, watch)
        thawed = time.monotonic_ns()
        wait_for("both to go on", lambda: min(board[:2]) > thawed)
        for pid in board[2:4]:
            os.kill(pid, signal.SIGKILL)
        faults += [f"{line} returned" for line in finish(run, 30)[1].splitlines() if not line.startswith("fatewire")]
    return bool(faults), f"faults: {faults}"


main(test)
