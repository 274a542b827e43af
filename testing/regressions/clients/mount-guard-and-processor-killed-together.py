#!/usr/bin/python3
# id: connect-12
"""A mount, its guard and its processor blade are killed at once, as when their control group is. The volume is mounted
elsewhere and changed, and the dead mount still reads the old contents. CONTROL=1 spares the guard."""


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
    rack.mount("data", rack.path("old"), "old", "--on", "r0-proc0")
    Path("old/file").write_text("one")
    sh("sync", "--file-system", "old")
    Path("old/file").read_text()
    victims = [rack.task("old")["pid"], rack.process("part", "r0-proc0"), *([] if CONTROL else [rack.process("guard")])]
    for number in signal.SIGSTOP, signal.SIGKILL:
        for pid in victims:
            os.kill(pid, number)
    again = "volume", "mount", "data", "new", "--on", "r0-proc1"
    until("the volume to be free", lambda: rack.fw(*again, check=False).returncode == 0, 30)
    Path("new/file").write_text("two")
    sh("sync", "--file-system", "new")
    read = sh("cat", "old/file", check=False)
    return read.stdout == "one", f"the dead mount gave {read.stdout + read.stderr!r}"


main_with_rack(body)
