#!/usr/bin/env python3
# id: outside-2
# both ways: it tests the pager
# variants: UNMAP=1
# alone: the bug needs many cores
"""Sixteen threads read a file into remote pages, and each gets 100 handled signals a second, as from a profiler.

With CONTROL=1 they get none. With UNMAP=1 another thread unmaps memory meanwhile.
"""

import subprocess

from harness import CONTROL, FATEWIRE, verdict
from regressions.outside.area import started_rack

rack = started_rack()
try:
    ended = subprocess.run(
        [
            FATEWIRE,
            "run",
            "--local",
            "8MiB",
            "--",
            rack.build("signalled-reads.c", "-O1", "-w"),
            "16",
            *["quiet"] * CONTROL,
        ],
        env=rack.env,
        timeout=20,
        check=False,
    )
except subprocess.TimeoutExpired:
    verdict(True, "not finished after 20 s")
verdict(ended.returncode, f"status {ended.returncode}")
