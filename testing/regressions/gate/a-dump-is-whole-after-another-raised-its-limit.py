#!/usr/bin/env python3
"""An operator allows a running program to dump core, and aborts it at once. The dump must have its remote pages."""

import os
import resource
import signal
from pathlib import Path

from harness import SetUpFailed, finish, main
from regressions.gate.area import GateRack

PAGES = 6144


def test():
    if "/" in Path("/proc/sys/kernel/core_pattern").read_text():
        raise SetUpFailed("core dumps do not go to the working directory")
    with GateRack() as rack:
        run = rack.run("8MiB", rack.build("rare.c"), "wait_when_paged")
        pid = int(run.stdout.readline())
        resource.prlimit(pid, resource.RLIMIT_CORE, (resource.RLIM_INFINITY,) * 2)
        os.kill(pid, signal.SIGABRT)
        status, _ = finish(run, 120)
        found = sum(core.read_bytes().count(b"A page of mine") for core in rack.root.glob("core*"))
    return found < PAGES, f"status {status}; the dump has {found} of {PAGES} pages"


main(test)
