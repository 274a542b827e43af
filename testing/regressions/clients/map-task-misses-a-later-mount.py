#!/usr/bin/python3
# id: access-15
# variants: MODE=stop MODE=umount MODE=kill
"""Where mounts are private (a container, a host without systemd), a task with `--map` never sees a later `volume mount`, and saves beneath it.

With a MODE, the mount is ended in that way and made again meanwhile. CONTROL=1 leaves `--map` out."""

import os
import subprocess
import sys

sys.dont_write_bytecode = True
from harness import CONTROL, FATEWIRE, sh, until
from regressions.clients.area import main_with_rack


def body(rack):
    sh("mount", "--make-rprivate", "/")  # Within this script's own namespace.
    rack.up()
    rack.fw("volume", "create", "data", "--size", "32MiB")
    rack.fw("region", "create", "board", "--size", "1MiB")
    job = subprocess.Popen(
        [
            FATEWIRE,
            "run",
            "--local",
            "32MiB",
            *([] if CONTROL else ["--map", "board:board"]),
            "--",
            "sh",
            "-ec",
            "echo; read go; echo result | dd of=m/result conv=fsync status=none",
        ],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    job.stdout.readline()
    rack.mount("data", "m", "m")
    if mode := os.environ.get("MODE"):
        pid = rack.task("m")["pid"]
        {"stop": lambda: rack.fw("stop", "m"), "umount": lambda: sh("umount", "m"), "kill": lambda: os.kill(pid, 9)}[mode]()
        until("the mount to end", lambda: rack.task("m")["state"] != "running", 20)
        rack.mount("data", "m", "m")
    job.communicate(b"go\n")
    found = os.path.exists("m/result")
    return (
        job.returncode != 0 or not found,
        f"the job gave {job.returncode}; its fsynced file is on the volume: {found}",
    )


main_with_rack(body)
