#!/usr/bin/python3
"""A mount whose two processes are both killed, as by killing their control group, goes on answering reads and writes.

The volume is mounted again elsewhere and a file is changed. CONTROL=1 kills the mount's main process alone."""

import os
import signal
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from clients_common import *


def attempt(call):
    try:
        return call()
    except OSError as error:
        return error


def body(rack):
    rack.up()
    old, new = rack.path("old"), rack.path("new")
    rack.fw("volume", "create", "data", "--size", "64MiB")
    rack.mount("data", old, "first")
    Path(f"{old}/value").write_text("one")
    sh("sync", "--file-system", old)
    for pid in [rack.pid("guard")] * (not CONTROL) + [rack.task("first")["pid"]]:
        os.kill(pid, signal.SIGKILL)
    until(lambda: rack.task("first")["state"] == "failed", 20, "the mount's task to fail")
    rack.mount("data", new, "second")
    with open(f"{new}/value", "w") as file:
        file.write("two")
        file.flush()
        os.fsync(file.fileno())
    read = attempt(lambda: Path(f"{old}/value").read_text())
    wrote = attempt(lambda: os.write(os.open(f"{old}/value", os.O_WRONLY), b"333"))
    return (
        read == "one" or wrote == 3,
        f"after 'two' was fsynced through a new mount, the killed one's read gave {read!r}, and its write {wrote!r}",
    )


main(body)
