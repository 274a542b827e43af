#!/usr/bin/python3
"""When a processor blade dies with nested mounts, the outer folder can refuse every later mount.

Or a dead file system stays under the new one, and outlasts `stop`. CONTROL=1 kills the mounts one after another."""

import os
import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from clients_common import *

PATHS = {"a": "m", "b": "m/b", "c": "m/b/c", "d": "m/d"}


def mounts(rack):
    points = [line.split()[4] for line in Path("/proc/self/mountinfo").read_text().splitlines()]
    return sorted(os.path.relpath(it) for it in points if it.startswith(rack.path("m")))


def body(rack):
    rack.up()

    def mount(name):
        argv = ("volume", "mount", name, PATHS[name], "--name", name, "--on", "r0-proc0")
        until(lambda: (rack.task(name) or {}).get("state") != "running", 20, f"{name} to end")
        # There are few tries, because each one that fails leaves a loop device in use.
        for _ in range(3):
            done = rack.fw(*argv, check=False)
            if done.returncode == 0:
                return None
            time.sleep(1)
        return done.stderr

    for name in PATHS:
        rack.fw("volume", "create", name, "--size", "32MiB")
        if error := mount(name):
            raise Setup(error)
    end, rounds = time.time() + 20, 0
    while time.time() < end:
        rounds += 1
        if not CONTROL:
            rack.crash("r0-proc0")
            until(lambda: not rack.pids("volume"), 20, "the mounts' processes to end")
            rack.start("r0-proc0")
        for name in PATHS:
            if CONTROL:
                os.kill(rack.task(name)["pid"], signal.SIGKILL)
            if error := mount(name):
                if "cannot keep what is mounted" not in error:
                    raise Setup(error)
                return True, f"after {rounds} deaths {name} cannot be mounted: {error.strip()}"
        if (found := mounts(rack)) != sorted(PATHS.values()):
            for name in reversed(PATHS):
                rack.fw("stop", name, check=False)
            return True, f"after {rounds} deaths the mounts are {found}; after stop, {mounts(rack)}"
    return False, f"each folder had one mount after each of {rounds} deaths"


main(body)
