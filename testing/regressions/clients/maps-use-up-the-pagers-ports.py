#!/usr/bin/python3
# id: tenant-1
# both ways: the pager guards mapped files
"""A task of the class `mirrored` pages, and writes to its eight `--map` files. One of two memory blades is paused. The
task runs out of ports, so it is ended or its writes get EIO. CONTROL=1 maps one file."""

import sys

sys.dont_write_bytecode = True
import os
import signal
import subprocess
import time

from harness import CONTROL, FATEWIRE, HERE, SetUpFailed, sh
from regressions.clients.area import main_with_rack


def body(rack):
    rack.up(processors=1, memory=2)
    sh("gcc", "-O2", "-pthread", f"{HERE}/busy-maps.c", "-o", "busy-maps")
    names = [f"file{number}" for number in range(1 if CONTROL else int(os.environ.get("MAPS", "8")))]
    for name in names:
        rack.fw("region", "create", name, "--size", "2MiB")
    maps = [f"--map={name}:{name}" for name in names]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    task = subprocess.Popen([FATEWIRE, "run", "--local", "32MiB", *maps, "--", "./busy-maps", *names], **pipes)
    if (line := task.stdout.readline()) != "ready\n":
        raise SetUpFailed(line)
    rack.signal(signal.SIGSTOP, "r0-mem0")
    time.sleep(3)
    output = task.communicate(timeout=60)[0].strip()
    return task.returncode != 0, f"status {task.returncode}: {output}"


main_with_rack(body)
