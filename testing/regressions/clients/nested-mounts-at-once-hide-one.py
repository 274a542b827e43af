#!/usr/bin/python3
# id: connect-14
"""Two nested volumes are mounted at the same moment, as by two units at boot. Both commands succeed, but the outer volume
covers the inner one, so a file that is saved there is not on the inner volume. CONTROL=1 mounts the outer one first."""


import os
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, FATEWIRE
from regressions.clients.area import main_with_rack

ROUNDS = 20


def body(rack):
    rack.up()
    for name in "outer", "inner":
        rack.fw("volume", "create", name, "--size", "32MiB")
    for number in range(ROUNDS):
        commands, outer, inner = [], f"m{number}", f"m{number}/inner"
        for name, path in ("outer", outer), ("inner", inner):
            argv = [FATEWIRE, "volume", "mount", name, path, "--name", name]
            commands.append(subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
            if CONTROL:
                commands[-1].wait(60)
        if [command.wait(60) for command in commands] == [0, 0]:
            os.makedirs(inner, exist_ok=True)
            Path(inner, "file").write_text("data")
            if os.stat(f"{inner}/file").st_dev == os.stat(outer).st_dev:
                return True, f"in round {number} both mounts succeeded, and the file went to the outer volume"
        for name in "inner", "outer":
            rack.fw("stop", name, check=False)
    return False, f"no volume was hidden in {ROUNDS} rounds"


main_with_rack(body)
