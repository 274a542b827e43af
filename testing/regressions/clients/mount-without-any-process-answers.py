#!/usr/bin/python3
# id: nest-4
"""A mount, its guard and its processor blade are killed at once. No blade or mount starts afterwards, but the host has another blade.

The volume is changed through `--map`, and the dead mount still reads the old contents. CONTROL=1 spares the guard."""

import os
import signal
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, sh, until
from regressions.clients.area import main_with_rack


def body(rack):
    rack.up()
    rack.fw("volume", "create", "data", "--size", "32MiB")
    rack.mount("data", "m", "m", "--on", "r0-proc0")
    Path("m/file").write_text("one")
    sh("sync", "--file-system", "m")
    victims = [rack.task("m")["pid"], rack.process("part", "r0-proc0"), *([] if CONTROL else [rack.process("guard", "mount")])]
    for number in signal.SIGSTOP, signal.SIGKILL:
        for pid in victims:
            os.kill(pid, number)
    erase = "run", "--on", "r0-proc1", "--local", "16MiB", "--map", "data:image", "--", "fallocate", "-pl", "32M", "image"
    until("the volume to be free", lambda: rack.fw(*erase, check=False).returncode == 0, 30)
    read = sh("cat", "m/file", check=False)
    return read.stdout == "one", f"after the volume was erased, the dead mount gave {read.stdout + read.stderr!r}"


main_with_rack(body)
