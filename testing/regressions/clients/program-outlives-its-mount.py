#!/usr/bin/python3
# id: mounts-2
"""A program that only inherits a descriptor on a mount runs on when that mount fails.

One that has no file there must run on. CONTROL=1: it opens the file itself."""

import os
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, FATEWIRE, wait
from regressions.clients.area import main_with_rack


def body(rack):
    rack.up(processors=1, pipelines=1)
    rack.fw("volume", "create", "data", "--size", "32MiB")
    rack.mount("data", "m", "m")
    Path("m/file").write_text("word")

    def start(path, first=""):
        with open(path) as source:
            run = FATEWIRE, "run", "--local", "16MiB", "--", "sh", "-c", first + "echo; exec sleep 1000"
            job = subprocess.Popen(run, stdin=source, stdout=subprocess.PIPE)
        job.stdout.readline()
        return job

    spared, job = start(os.devnull), start(os.devnull, "exec < m/file; ") if CONTROL else start("m/file")
    os.kill(rack.task("m")["pid"], 9)
    wait(job.poll, 10)
    statuses = (job.poll(), spared.poll())
    return statuses != (123, None), f"the user of a killed mount and a bystander have the statuses {statuses}"


main_with_rack(body)
