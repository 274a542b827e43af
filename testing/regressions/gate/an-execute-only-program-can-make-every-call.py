#!/usr/bin/env python3
"""An ordinary user runs a file that it may not read, so that its pager could not begin to trace it later. A call that needs the
tracer must still work."""

import os
import shutil
from pathlib import Path

from harness import FATEWIRE, finish, main
from regressions.gate.area import GateRack

NOBODY = 65534


def test():
    with GateRack() as rack:
        program = rack.build("rare.c")
        os.chmod(program, 0o111)
        os.chmod(rack.root, 0o755)
        key = Path(rack.root, "key")
        rack.fw("credentials", "--tenant", "alice", "--out", key, check=False)
        os.chown(key, NOBODY, NOBODY)
        run = [
            "setpriv",
            f"--reuid={NOBODY}",
            f"--regid={NOBODY}",
            "--clear-groups",
            "env",
            f"FATEWIRE_CREDENTIALS={key}",
        ]
        run += [shutil.copy(shutil.which(FATEWIRE), rack.root), "run", "--local", "8MiB", "--"]
        ends = [finish(rack.run(None, *run, *shell, program, "large_populate"), 60) for shell in ([], ["env"])]
    return any(status != 0 for status, _ in ends), f"{ends}"


main(test)
