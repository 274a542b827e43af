#!/usr/bin/python3
# id: clients-5
"""While `fatewire restart` replaces the processor blade of a mount with `restart = true`, the folder beneath is bare.

A program outside `run` writes numbered files on the mount, and fsyncs each and the folder. It ignores errors. Every file
for which all calls succeeded must be on the mount afterwards. CONTROL=1 kills the processor blade instead."""

import os
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, say, until
from regressions.clients.area import main_with_rack


def body(rack):
    rack.up()
    path = rack.path("mnt")
    Path("fate.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
    rack.fw("fate", "apply", "fate.toml")
    rack.fw("volume", "create", "data", "--size", "256MiB")
    rack.mount("data", path, "mount", "--fate", "service", "--on", "r0-proc0")
    first, done, confirmed = rack.task("mount")["id"], threading.Event(), []

    def load():
        for number in range(10**9):
            if done.wait(0.005):
                return
            try:
                with open(f"{path}/{number}", "x") as file:
                    file.write(str(number))
                    file.flush()
                    os.fsync(file.fileno())
                    folder = os.open(path, os.O_RDONLY)
                    try:
                        os.fsync(folder)
                    finally:
                        os.close(folder)
                confirmed.append(str(number))
            except OSError:
                pass

    thread = threading.Thread(target=load, daemon=True)
    thread.start()
    time.sleep(1)
    if CONTROL:
        rack.crash("r0-proc0")
    else:
        rack.fw("restart", "--end-tasks", "r0-proc0")
    until(
        "the mount to restart", lambda: (task := rack.task("mount"))["id"] != first and task["state"] == "running", 30
    )
    time.sleep(2)
    done.set()
    thread.join(30)
    lost = sorted(set(confirmed) - set(os.listdir(path)), key=int)
    rack.fw("stop", "mount")
    say(f"{len(confirmed)} files were confirmed; the folder beneath holds {len(os.listdir(path))}")
    return bool(
        lost
    ), f"{len(lost)} fsynced files are not on the mount" if lost else "every fsynced file is on the mount"


main_with_rack(body)
