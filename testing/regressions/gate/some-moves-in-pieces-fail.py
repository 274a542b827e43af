#!/usr/bin/env python3
# expected to fail: An `mremap` of a range that paging has left in pieces fails under a debugger, and in four rarer cases. The memory stays as it was.
# variants: OBSTACLE=hole OBSTACLE=filter OBSTACLE=hidden OBSTACLE=limit
"""An `mremap` that works natively fails on a range that paging has left in pieces: under strace, across a hole, under a filter
that forbids MREMAP_FIXED, in an ordinary user's process that forbids inspection, or near `ulimit -v`. CONTROL=1 has no obstacle."""

import os
import shutil
from pathlib import Path

from harness import CONTROL, FATEWIRE, SetUpFailed, finish, main
from regressions.gate.area import GateRack

OBSTACLE = "none" if CONTROL else os.environ.get("OBSTACLE", "debugger")
NOBODY = 65534


def test():
    with GateRack() as rack:
        command = [rack.build("unmoved.c"), OBSTACLE]
        if finish(rack.run(None, *command), 60)[0] != 0:
            raise SetUpFailed("it fails natively")
        run = [FATEWIRE]
        if OBSTACLE == "hidden":
            os.chmod(rack.root, 0o755)
            key = Path(rack.root, "key")
            rack.fw("credentials", "--tenant", "alice", "--out", key, check=False)
            os.chown(key, NOBODY, NOBODY)
            run = ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups", "env"]
            run += [f"FATEWIRE_CREDENTIALS={key}", shutil.copy(shutil.which(FATEWIRE), rack.root)]
        status, output = finish(rack.run(None, *run, "run", "--local", "4MiB", "--", *command), 120)
    if status not in (0, 1):
        raise SetUpFailed(f"status {status}: {output}")
    return status == 1, output


main(test)
