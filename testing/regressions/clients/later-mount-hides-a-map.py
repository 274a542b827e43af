#!/usr/bin/python3
# id: nest-5
"""A volume is mounted above the file of a running task's `--map`. The task's next save misses its region, and ends it.

CONTROL=1 mounts the volume beside the file."""

import os
import subprocess
import sys

sys.dont_write_bytecode = True
from harness import CONTROL, FATEWIRE, SetUpFailed
from regressions.clients.area import main_with_rack


def body(rack):
    rack.up()
    rack.fw("volume", "create", "data", "--size", "32MiB")
    rack.fw("region", "create", "board", "--size", "1MiB")
    os.makedirs("m/sub")
    run = "run", "--local", "32MiB", "--map", "board:m/sub/board", "--"
    program = "echo; read go; echo hello > m/sub/board"
    job = subprocess.Popen([FATEWIRE, *run, "sh", "-c", program], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    if not job.stdout.readline():
        raise SetUpFailed("the task did not start")
    folder = "m/beside" if CONTROL else "m"
    said = rack.fw("volume", "mount", "data", folder, check=False).stderr
    job.communicate(b"go\n", 30)
    if job.returncode or rack.fw(*run, "head", "-c", "5", "m/sub/board").stdout != "hello":
        return True, f"the task ended with {job.returncode}, and the mount said {said!r}"
    if not CONTROL:
        rack.mount("data", folder, "m")
    return not CONTROL and "m/sub/board" not in said, f"the task saved, and the mount said {said!r}"


main_with_rack(body)
