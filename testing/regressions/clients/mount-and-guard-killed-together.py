#!/usr/bin/python3
# id: clients-13
# variants: MODE=processor MODE=start
"""A mount whose two processes are both killed, as by killing their control group, goes on answering reads and writes.

The volume is mounted again elsewhere and a file is changed. MODE=processor kills the processor blade too.
MODE=start does that, starts the blade again, and mounts nothing until the folder refuses reads. The folder must then
take the volume again. CONTROL=1 kills the mount's main process alone."""

import os
import signal
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, sh, until, wait
from regressions.clients.area import main_with_rack


def attempt(call):
    try:
        return call()
    except OSError as error:
        return error


def body(rack):
    rack.up()
    old, new = rack.path("old"), rack.path("new")
    rack.fw("volume", "create", "data", "--size", "64MiB")
    rack.mount("data", old, "first", "--on", "r0-proc0")
    Path(f"{old}/value").write_text("one")
    sh("sync", "--file-system", old)
    mode, mount = os.environ.get("MODE"), rack.task("first")["pid"]
    guard = int(Path(f"/proc/{mount}/task/{mount}/children").read_text())
    pids = [rack.process("part", "r0-proc0")] * bool(mode) + [guard] * (not CONTROL) + [mount]
    for pid in pids if mode and not CONTROL else []:
        os.kill(pid, signal.SIGSTOP)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    until("the mount's task to fail", lambda: rack.task("first")["state"] == "failed", 20)
    if mode == "start":
        rack.start("r0-proc0")
        refused = wait(lambda: attempt(lambda: Path(f"{old}/value").read_text()) != "one", 10)
        wait(lambda: isinstance(attempt(lambda: os.listdir(old)), OSError), 10)
        rack.mount("data", old, "second")
        return not refused, f"the killed mount refuses a read: {bool(refused)}"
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


main_with_rack(body)
