#!/usr/bin/env python3
# id: shmem-20
"""Two reclaimers deadlock over one evictor, and a forking program hangs for good. It needs no fault and no shared memory, and at least four cores.
It is a race, so four tasks run for up to 100 s. CONTROL=1 uses a cap of 23 MiB in place of 24, under which the pager has only one reclaimer."""

import glob
import os
import select
import time
from pathlib import Path

from harness import CONTROL, need, verdict
from regressions.shmem.area import SharingRack


def read(path):
    try:
        return Path(path).read_text().strip()
    except OSError:
        return ""


with SharingRack() as rack:
    program, began, hung, workers = rack.build("shmem-forks.c"), time.time(), None, 0
    runs = [rack.run("23MiB" if CONTROL else "24MiB", program, "2048", "2048", "16", "4", "100") for _ in range(4)]
    heard = {run: began for run in runs}
    while heard and not hung:
        ready = select.select([run.stdout for run in heard], [], [], 1)[0]
        for run in list(heard):
            if run.stdout in ready:
                lines = os.read(run.stdout.fileno(), 65536)
                heard[run], workers = time.time(), workers + lines.count(b"done")
                if not lines:
                    del heard[run]
            elif time.time() - heard[run] > 15:
                hung = run
    if hung:
        print(
            "its reclaimers wait in",
            [read(it + "/wchan") for it in glob.glob(f"/proc/{hung.pid}/task/*") if read(it + "/comm") == "reclaimer"],
        )
        print(rack.fw("status", check=False).stdout.splitlines()[0])
        [run.kill() for run in runs]
    codes = [run.wait() for run in runs]
if hung:
    verdict(True, f"a task made no progress for 15 s, from {heard[hung] - began:.0f} s on; {workers} workers had ended")
need(not any(codes), f"statuses {codes}")
verdict(False, f"{workers} workers ended")
