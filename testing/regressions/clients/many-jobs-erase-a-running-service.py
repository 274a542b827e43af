#!/usr/bin/python3
# id: connect-7
"""While a service runs, its tenant detaches 2,048 short jobs. That deletes the service's log and its lock. When its
processor blade then stalls, the service starts again beside its old process, finds its own lock file taken, and exits
for good. CONTROL=1 detaches 16 jobs."""

# alone: it starts thousands of tasks

import os
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, until
from regressions.clients.area import main_with_rack

PROGRAM = "exec 9> held; flock -n 9 || { echo overlap >> starts; exit 1; }; echo alone | tee -a starts; exec sleep 1000"


def body(rack):
    rack.up()
    Path("fate.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
    rack.fw("fate", "apply", "fate.toml")
    starts = Path("starts")
    starts.touch()
    rack.fw("run", "--detach", "--name", "db", "--fate", "service", "--local", "16MiB", "--", "sh", "-c", PROGRAM)
    until("the service to start", lambda: "alone" in rack.fw("logs", "db", check=False).stdout, 30)

    def detach(_):
        job = "run", "--detach", "--local", "16MiB", "--", "true"
        until("a job to start", lambda: rack.fw(*job, check=False).returncode == 0, 60)

    with ThreadPoolExecutor(min(16, len(os.sched_getaffinity(0)))) as pool:
        list(pool.map(detach, range(16 if CONTROL else 2048)))
    log = rack.fw("logs", "db", check=False)
    count = len(starts.read_text().split())
    (processor,) = rack.signal(signal.SIGSTOP, rack.task("db")["processor"])
    until("the service to start again", lambda: len(starts.read_text().split()) > count, 30)
    os.kill(processor, signal.SIGCONT)
    seen = starts.read_text().split()
    return "overlap" in seen or "alone" not in log.stdout, f"its starts were {seen}; logs gave {log.stdout + log.stderr!r}"


main_with_rack(body)
