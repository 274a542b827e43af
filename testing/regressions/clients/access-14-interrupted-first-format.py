#!/usr/bin/python3
# expected to fail: interrupted first format
"""A processor's death during a volume's first format leaves the volume refused for good, so a `restart = true` mount never comes up.

CONTROL=1 kills the processor after `volume mount` has returned. Uses clients_common.py."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from clients_common import *


def body(rack):
    rack.up()
    Path("fate.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
    rack.fw("fate", "apply", "fate.toml")
    rack.fw("volume", "create", "data", "--size", "64GiB")
    rack.fw("fabric", "--latency", "2ms")  # Only widens the window.
    blade = rack.pid("part", "r0-proc0")
    command = subprocess.Popen(
        [FW, "volume", "mount", "data", rack.path("m"), "--name", "m", "--fate", "service", "--on", "r0-proc0"]
    )
    if CONTROL:
        command.wait(40)
    else:
        until(lambda: rack.pids("mkfs.ext4"), 10, "mkfs")
        time.sleep(0.4)
        if not rack.pids("mkfs.ext4"):
            raise Setup("the format was too quick")
    os.kill(blade, signal.SIGKILL)
    time.sleep(1)
    back = until(lambda: os.path.ismount("m") and sh("touch", "m/x", check=False).returncode == 0, 12)
    return not back, "it came up" if back else rack.fw("logs", "m").stdout.splitlines()[-1]


main(body)
