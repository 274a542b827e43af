#!/usr/bin/env python3
"""`fatewire debug` finds the pager of an untraced daemon, which is no descendant of its `run`."""

import os
from pathlib import Path

from harness import main
from regressions.gate.area import GateRack


def test():
    with GateRack() as rack:
        program = rack.build("rare.c", "-g")
        os.mkfifo(Path(rack.root, "go"))
        run = rack.run("8MiB", "sh", "-c", f"read line < go; ({program} wait_when_paged &)")
        # This task's pager is asked first.
        rack.run("8MiB", "sh", "-c", "echo > go; exec sleep 600")
        debugged = rack.fw("debug", run.stdout.readline().strip(), "--", "-batch", "-ex", "backtrace", check=False)
    return "wait_when_paged" not in debugged.stdout, debugged.stdout + debugged.stderr


main(test)
