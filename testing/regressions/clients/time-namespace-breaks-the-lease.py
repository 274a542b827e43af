#!/usr/bin/python3
# id: access-17
# variants: OFFSET=60
"""`run` in a time namespace misreads its lease: with a clock 60 s behind the host's, the program runs on after it is declared dead.

With a clock that is ahead (OFFSET=60) it never starts. CONTROL=1 uses a namespace with no offset."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, FATEWIRE, until, wait
from regressions.clients.area import main_with_rack


def body(rack):
    rack.up()
    offset = "0" if CONTROL else os.environ.get("OFFSET", "-60")
    run = subprocess.Popen(
        [
            "unshare",
            "--time",
            f"--monotonic={offset}",
            "--fork",
            FATEWIRE,
            "run",
            "--local",
            "32MiB",
            "--name",
            "job",
            "--on",
            "r0-proc0",
            "--",
            sys.executable,
            "-uc",
            "import time\nwhile True: print(); time.sleep(0.01)",
        ],
        stdout=os.open("out", os.O_WRONLY | os.O_CREAT),
        stderr=os.open("err", os.O_WRONLY | os.O_CREAT),
    )
    wait(lambda: os.path.getsize("out") or run.poll() is not None, 10)
    if not os.path.getsize("out"):
        said = Path("err").read_text().strip()
        refused = not CONTROL and run.poll() == 125 and "time namespace" in said
        return not refused, f"the program never started: {said}"
    rack.signal(signal.SIGSTOP, "r0-proc0")
    until("the declaration", lambda: rack.task("job")["state"] == "failed", 10)
    before = os.path.getsize("out")
    time.sleep(3)
    after = os.path.getsize("out") - before
    return after > 0, f"it printed {after} lines in the 3 s after its declaration"


main_with_rack(body)
