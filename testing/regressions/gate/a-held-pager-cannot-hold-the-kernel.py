#!/usr/bin/env python3
"""Programs enter each kind of memory call while a debugger holds their pager, or while their rack stalls. No thread may stay at its
call's entry for 20 s, none may return unseen, and each must be right afterwards. Only two moves at once may end a task, with a named cause."""

import json
import re
import time
from pathlib import Path

from harness import SetUpFailed, children, finish, hold, main, pause, read_proc
from regressions.gate.area import GateRack, new_board, wait_for

KINDS = ["map", "discard", "move", "fork", "thread", "vfork", "exec", "futex", "mem", "protect", "exit"]
READY, BEGUN, DONE, GO = range(4)
ENTRY_WAIT_BOUND = 20


def start(rack, program, kinds):
    board, callers = new_board(rack), len(kinds) + sum(kind[0] == "2" for kind in kinds)
    run = rack.run("8MiB", program, *kinds)
    wait_for(f"the start of {kinds}", lambda: board[READY] == callers, 120)
    return run, board


def names(run):
    """The names of the processes that make the calls."""
    [first] = children(run.pid, "overdue")
    return [read_proc(pid, "comm").strip() for pid in children(first)]


def at_entry(runs):
    """The threads that wait at the entry to a call."""
    callers = [pid for run in runs for first in children(run.pid, "overdue") for pid in children(first)]
    threads = [path.name for pid in callers for path in Path(f"/proc/{pid}/task").glob("*")]
    return {thread for thread in threads if re.search("(?s)bpf_trace_run.*_enter", read_proc(thread, "stack"))}


def longest_wait(runs):
    """Watches until the first task's exec is over and no thread is at an entry. Returns the longest that either took."""
    began, since, longest = time.monotonic(), {}, 0
    while longest < ENTRY_WAIT_BOUND:
        now, is_over, threads = time.monotonic(), "true" in names(runs[0]), at_entry(runs)
        starts = [since.setdefault(thread, now) for thread in threads] + [began] * (not is_over)
        if not starts:
            break
        longest = max(longest, now - min(starts))
        time.sleep(0.05)
    if not since:
        raise SetUpFailed("no thread was seen at an entry")
    return longest


def test():
    with GateRack() as rack, GateRack() as stalled:
        program = rack.build("overdue.c", "-Wl,-z,now")
        busy = [f"b:{kind}" for kind in ("move", "fork", "discard")]
        held = [start(rack, program, kinds) for kinds in (["exec"], KINDS, busy, ["2:move"])]
        waiting = [start(stalled, program, kinds) for kinds in (["futex", "mem"], busy)]
        releases = [hold(run.pid) for run, _ in held]
        # With no controller to declare the memory blades dead, the programs keep their lease.
        status = json.loads(stalled.fw("status", "--json", check=False).stdout)
        silent = [part["pid"] for part in status["parts"] if part["kind"] in ("memory", "controller")]
        waits = []

        def call():
            for _, board in held + waiting:
                board[GO] = 1
            waits.append(longest_wait([run for run, _ in held + waiting]))

        pause(silent, 1.5, call)
        returned = sum(board[DONE] for _, board in held)
        for let_go in releases:
            let_go()
        ends = [finish(run, 120) for run, _ in waiting + held]
    ends = [(status, re.sub(r"fatewire: task \S+ (is waiting.*|goes on)", "", output).strip()) for status, output in ends]
    status, output = ends.pop()
    is_named = (status, output) == (0, "right") or (status == 123 and "forked or moved memory" in output)
    is_right = returned == 0 and is_named and "WRONG" not in output and set(ends) == {(0, "right")}
    report = f"{returned} calls returned unseen; the tasks ended with {ends}, and {status}: {output}"
    return not is_right or waits[0] >= ENTRY_WAIT_BOUND, f"an entry took {waits[0]:.1f} s; {report}"


main(test)
