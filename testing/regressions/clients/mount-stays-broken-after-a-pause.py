#!/usr/bin/python3
# id: clients-8
"""A pause of the storage blades for over 30 s breaks a mount for good, while its task runs on and the rack says healthy.

A mount with `restart = true` has a program that makes an empty file and fsyncs it ten times a second. Both storage blades
are paused for 33 s. Afterwards the mount must work again, by carrying on or by a restart, or else its task must have
failed. A second file is written and closed without error just before the pause; after `fatewire stop` it must be whole,
or `stop` must report an error. CONTROL=1 pauses for 10 s."""

import os
import signal
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, MIB, say, until, wait
from regressions.clients.area import main_with_rack


def create(path):
    try:
        with open(f"{path}/{time.time_ns()}", "x") as file:
            os.fsync(file.fileno())
    except OSError as error:
        return error.strerror


def body(rack):
    rack.up()
    path = rack.path("mnt")
    Path("fate.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
    rack.fw("fate", "apply", "fate.toml")
    rack.fw("volume", "create", "data", "--size", "256MiB")
    rack.mount("data", path, "mount", "--fate", "service")
    first, done = rack.task("mount")["id"], threading.Event()

    def load():
        while not done.wait(0.1):
            create(path)

    threading.Thread(target=load, daemon=True).start()
    time.sleep(1)
    data = os.urandom(MIB)
    with open(f"{path}/cached", "wb") as file:
        file.write(data)
    blades = rack.signal(signal.SIGSTOP, "r0-disk0", "r0-disk1")
    time.sleep(10 if CONTROL else 33)
    for pid in blades:
        os.kill(pid, signal.SIGCONT)
    until("the volume to be healthy", lambda: rack.status()["volumes"][0]["state"] == "healthy", 30)
    wait(lambda: create(path) is None, 20)
    done.set()
    error, task, summary = create(path), rack.task("mount"), rack.fw("status").stdout.splitlines()[0]
    say(
        f"afterwards a new file gives {error}; the task is {task['state']}, restarted: {task['id'] != first}; status says: {summary}"
    )
    time.sleep(0.3)
    stop = rack.fw("stop", "mount", check=False)
    rack.mount("data", rack.path("again"), "again")
    got = (rack.root / "again/cached").read_bytes() if os.path.exists(rack.path("again/cached")) else None
    say(
        f"stop gave {stop.returncode} and said {(stop.stdout + stop.stderr).strip()!r}; the cached file is",
        "whole" if got == data else "missing" if got is None else f"wrong, with {len(got)} bytes",
    )
    unnoticed = task["state"] == "running" and task["id"] == first
    faults = []
    if error and unnoticed:
        faults.append(f"the mount gives '{error}' for good while its task runs and is not restarted")
    if got != data and unnoticed and stop.returncode == 0:
        faults.append("`stop` succeeded though cached data was lost")
    return bool(faults), "; ".join(faults) or "the mount came through the pause, or failed openly"


main_with_rack(body)
