#!/usr/bin/python3
# id: access-14
"""A processor's death during a volume's first format leaves the volume refused for good, so a `restart = true` mount never comes up.

CONTROL=1 kills the processor after `volume mount` has returned."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, FATEWIRE, sh, until, wait
from regressions.clients.area import main_with_rack


def is_formatting(pid):
    """Whether a process is writing to the volume, beyond its first GiB."""
    try:
        number, fd, _, _, offset, *_ = Path(f"/proc/{pid}/syscall").read_text().split()
        is_volume = os.readlink(f"/proc/{pid}/fd/{int(fd, 16)}").endswith("volume")
        return number == "18" and is_volume and int(offset, 16) > 1 << 30
    except (OSError, ValueError):
        return False


def body(rack):
    rack.up()
    Path("fate.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
    rack.fw("fate", "apply", "fate.toml")
    rack.fw("volume", "create", "data", "--size", "256GiB")
    rack.fw("fabric", "--latency", "2ms" if CONTROL else "10ms")  # Only widens the window.
    blade = rack.process("part", "r0-proc0")
    command = subprocess.Popen(
        [FATEWIRE, "volume", "mount", "data", rack.path("m"), "--name", "m", "--fate", "service", "--on", "r0-proc0"]
    )
    if CONTROL:
        command.wait(40)
    else:
        until("the format", lambda: any(map(is_formatting, rack.processes("mkfs.ext4") + rack.processes("guard"))), 30)
    os.kill(blade, signal.SIGKILL)
    rack.fw("fabric", "--latency", "0")
    time.sleep(1)
    back = wait(lambda: os.path.ismount("m") and sh("touch", "m/x", check=False).returncode == 0, 30)
    return not back, "it came up" if back else rack.fw("logs", "m").stdout.splitlines()[-1]


main_with_rack(body)
