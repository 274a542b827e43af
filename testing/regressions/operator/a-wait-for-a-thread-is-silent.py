#!/usr/bin/python3
# expected to fail: While a waking program waits for a process id, for up to 30 s, `run` prints no reason and forwards no signal.
# race: the pager may have just started its threads for a chore
"""A resting program wakes while its pager's cgroup has no process id left. `run` must say why it waits, and obey SIGTERM.

CONTROL=1 sets no limit."""

import os
import select
import subprocess
import sys

from harness import CONTROL, PagingRack, cgroup, finish, need, read_proc, verdict, wait

PROGRAM = "import os; data = os.urandom(24 << 20); print(); os.read(0, 1); print(hash(data)); os.read(0, 1)"

with PagingRack() as rack, cgroup("pids") as group:
    run = rack.run("12MiB", sys.executable, "-uc", PROGRAM, stdin=subprocess.PIPE)
    need(run.stdout.readline(), "the program's start")
    wait(lambda: all(read_proc(run.pid, f"task/{it}/comm") != "server\n" for it in os.listdir(f"/proc/{run.pid}/task")))
    (group / "cgroup.procs").write_text(str(run.pid))
    (group / "pids.max").write_text("max" if CONTROL else "1")
    print(file=run.stdin, flush=True)
    has_spoken = bool(select.select([run.stdout], [], [], 10)[0])
    run.terminate()
    status, _ = finish(run, 10)
verdict(not has_spoken or status is None, f"it {'spoke' if has_spoken else 'was silent'}, and SIGTERM gave {status}")
