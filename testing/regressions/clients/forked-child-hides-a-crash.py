#!/usr/bin/python3
# id: clients-12
"""A library task whose process is killed stays `running` while a forked child lives, so what it half wrote is not tainted.

The child never uses the task. CONTROL=1 does not fork."""

import os
import sys

sys.dont_write_bytecode = True
import subprocess

from harness import CONTROL, SetUpFailed, wait
from regressions.clients.area import LIBRARY_TASK, main_with_rack


def body(rack):
    program = LIBRARY_TASK
    rack.up()
    rack.fw("fate", "apply", os.environ["FATEWIRE_SRC"] + "/examples/build-farm.toml")
    rack.fw("region", "create", "output", "--size", "1MiB", "--fate", "build-output")
    writer = subprocess.Popen(
        [program, "plain" if CONTROL else "fork", "build-job"],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    if (line := writer.stdout.readline()) != "written\n":
        raise SetUpFailed(line)
    writer.kill()
    writer.wait()
    wait(lambda: rack.task("writer")["state"] != "running", 10)
    read = rack.fw(
        "run",
        "--fate",
        "build-job",
        "--local",
        "16MiB",
        "--map",
        "output:file",
        "--",
        "head",
        "-c",
        "4",
        "file",
        check=False,
    )
    text = f"the task is {rack.task('writer')['state']}, the region is {rack.status()['regions'][0]['state']}, and a reader got {read.stdout!r}"
    return read.stdout == "half", "after its process was killed, " + text


main_with_rack(body)
