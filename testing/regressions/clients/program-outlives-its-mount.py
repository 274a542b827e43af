#!/usr/bin/python3
# id: mounts-2
# variants: MODE=rack
"""A program that only inherits a descriptor on a mount runs on when that mount fails.

MODE=rack: it opens the file itself, but runs in another rack. CONTROL=1: it opens the file itself, in the mount's rack."""

import os
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, FATEWIRE, wait
from regressions.clients.area import main_with_rack


def body(rack):
    mode = None if CONTROL else os.environ.get("MODE", "inherit")
    rack.fw("up", "--detach", "--racks", 2, "--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1)
    rack.fw("volume", "create", "data", "--size", "32MiB", "--rack", 0)
    run = [FATEWIRE, "run", "--local", "16MiB", "--rack", "1" if mode == "rack" else "0", "--", "sh", "-c"]

    def start():
        rack.mount("data", "m", "m", "--rack", 0)
        Path("m/file").write_text("word")
        with open("m/file" if mode == "inherit" else os.devnull) as source:
            script = ("" if mode == "inherit" else "exec < m/file; ") + "echo; exec sleep 1000"
            job = subprocess.Popen([*run, script], stdin=source, stdout=subprocess.PIPE)
        job.stdout.readline()
        return job

    spared = start()
    rack.fw("stop", "m")
    job = start()
    os.kill(rack.task("m")["pid"], 9)
    wait(job.poll, 10)
    statuses = (job.poll(), spared.poll())
    return statuses != (123, None), f"the users of a killed mount and of a stopped one have the statuses {statuses}"


main_with_rack(body)
