#!/usr/bin/python3
# id: connect-6
"""A program ignores Ctrl-Z. Later it is paused and continued by its own process id, as by cpulimit, and never runs again.
CONTROL=1 leaves the Ctrl-Z out."""


import os
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, FATEWIRE, SetUpFailed, until, wait
from regressions.clients.area import main_with_rack

PROGRAM = 'trap "" TSTP; echo $$ > pid; while :; do echo >> ticks; sleep 0.05; done'


def ticks(count, seconds):
    before = os.path.getsize("ticks")
    return wait(lambda: os.path.getsize("ticks") >= before + count, seconds)


def body(rack):
    rack.up()
    job = subprocess.Popen([FATEWIRE, "run", "--local", "32MiB", "--", "sh", "-c", PROGRAM], process_group=0)
    until("the program to start", lambda: os.path.exists("ticks"), 30)
    pid = int(Path("pid").read_text())
    if not CONTROL:
        os.killpg(job.pid, signal.SIGTSTP)
    if not ticks(20, 30):
        raise SetUpFailed("the program did not go on after SIGTSTP")
    os.kill(pid, signal.SIGSTOP)
    time.sleep(1)
    os.kill(pid, signal.SIGCONT)
    goes_on = ticks(5, 10)
    state = Path(f"/proc/{job.pid}/stat").read_text().split()[2]
    return not goes_on, f"after SIGCONT the program {'ran' if goes_on else 'stood still'}, and run has state {state}"


main_with_rack(body)
