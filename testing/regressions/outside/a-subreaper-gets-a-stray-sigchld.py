#!/usr/bin/env python3
# id: outside-4
# both ways: it tests the pager
"""A subreaper's `sigtimedwait` fails with ENOSYS if an evictor ends just as the wait is resumed. With CONTROL=1 it runs natively."""

import os
import subprocess

from harness import CONTROL, FATEWIRE, verdict
from regressions.outside.area import started_rack

rack = started_rack()
program = rack.build(os.environ["FATEWIRE_SRC"] + "/crates/fatewire/tests/tenants/sandboxes.c", "-O1", "-w")
argv = [FATEWIRE, "run", "--local", "4MiB", "--"] * (not CONTROL) + [
    program,
    "a_subreaper_whose_waits_are_being_resumed_gets_no_other_result",
]
wrong = sum(subprocess.run(argv, env=rack.env, timeout=60, check=False).returncode != 0 for _ in range(8))
verdict(wrong, f"{wrong} of 8 runs got a wrong result from a wait")
