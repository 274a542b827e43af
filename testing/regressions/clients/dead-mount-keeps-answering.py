#!/usr/bin/python3
# id: clients-6
"""A mount whose processor blade is paused and declared dead goes on answering reads, stale, and taking writes.

The volume is mounted again elsewhere and a file is changed there. The first mount, whose task has failed, must give
errors. CONTROL=1 kills the processor blade in place of pausing it."""

import os
import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, FATEWIRE, say, sh, until
from regressions.clients.area import main_with_rack


def attempt(call):
    try:
        return call()
    except OSError as error:
        return error


def body(rack):
    rack.up()
    old, new = rack.path("old"), rack.path("new")
    rack.fw("volume", "create", "data", "--size", "256MiB")
    rack.mount("data", old, "first", "--on", "r0-proc0")
    with open(f"{old}/value", "w") as file:
        file.write("one")
    sh("sync", "--file-system", old)
    assert Path(f"{old}/value").read_text() == "one"
    pids = rack.signal(signal.SIGKILL if CONTROL else signal.SIGSTOP, "r0-proc0")
    until("the mount's task to fail", lambda: rack.task("first")["state"] == "failed", 20)
    declared = time.time()
    rack.mount("data", new, "second", "--on", "r0-proc1")
    with open(f"{new}/value", "w") as file:
        file.write("two")
        file.flush()
        os.fsync(file.fileno())
    time.sleep(1)
    read = attempt(lambda: Path(f"{old}/value").read_text())
    under_run = sh(
        FATEWIRE,
        "run",
        "--local",
        "16MiB",
        "--on",
        "r0-proc1",
        "--",
        "timeout",
        "-s",
        "KILL",
        "3",
        "cat",
        f"{old}/value",
        check=False,
    )

    def write():
        with open(f"{old}/value", "r+") as file:
            return file.write("333")

    wrote = attempt(write)
    say(
        f"{time.time() - declared:.1f} s after the declaration, the dead mount's read gave {read!r}, its write {wrote!r};",
        f"a program under run got {under_run.stdout!r} with status {under_run.returncode}",
    )
    if not CONTROL:
        os.kill(pids[0], signal.SIGCONT)
    if read == "one":
        return True, "the failed mount returned 'one' after 'two' had been written and fsynced through the new mount"
    if not isinstance(wrote, OSError):
        return True, "the failed mount took a write"
    return False, "the failed mount gave errors"


main_with_rack(body)
