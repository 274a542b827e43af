#!/usr/bin/python3
# id: nest-4b
# expected to fail: If a `volume mount`, its guard and all its host's processor blades die together, its cache answers programs outside `run` until a processor blade starts there.
# loss: old data
"""A mount, its guard and every processor blade of their host are killed at once. The failed mount still reads from its cache.

CONTROL=1 spares one blade."""

import os
import signal
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, sh, until, wait
from regressions.clients.area import main_with_rack


def body(rack):
    rack.up()
    rack.fw("volume", "create", "data", "--size", "32MiB")
    rack.mount("data", "m", "m", "--on", "r0-proc0")
    Path("m/file").write_text("one")
    blades = [rack.process("part", name) for name in ["r0-proc0", "r0-proc1"][: 1 if CONTROL else 2]]
    victims = [*blades, rack.process("guard", "mount"), rack.task("m")["pid"]]
    for number in signal.SIGSTOP, signal.SIGKILL:
        for pid in victims:
            os.kill(pid, number)
    until("the failure", lambda: rack.task("m")["state"] == "failed", 30)
    refuses = wait(lambda: sh("cat", "m/file", check=False).returncode, 2)
    return not refuses, f"the failed mount {'refuses' if refuses else 'answers'} reads"


main_with_rack(body)
