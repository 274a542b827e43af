#!/usr/bin/python3
"""A mount that is a service waits for the volume above it. As its log advises, it is stopped and mounted elsewhere, this
time under the default class. The command succeeds, but the new mount is stopped at once, and a file that is synced
there lands in the folder beneath. With MODE=run, the new task is a program in the foreground, which gets SIGTERM.
CONTROL=1 gives the new task another name."""

# variants: MODE=run

import os
import signal
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from clients_common import *


def body(rack):
    rack.up(processors=1)
    Path("fate.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
    rack.fw("fate", "apply", "fate.toml")
    for name, path in ("outer", "m"), ("inner", "m/in"):
        rack.fw("volume", "create", name, "--size", "32MiB")
        rack.mount(name, rack.path(path), name, "--fate", "service")
    rack.fw("stop", "outer")
    os.kill(rack.task("inner")["pid"], signal.SIGKILL)
    until(lambda: "is waiting for a volume" in rack.fw("logs", "inner", check=False).stdout, 30, "the service to wait")
    rack.fw("stop", "inner")

    name = "other" if CONTROL else "inner"
    if os.environ.get("MODE") == "run":
        done = rack.fw("run", "--name", name, "--local", "16MiB", "--", "sleep", "1", check=False)
        return done.returncode == -signal.SIGTERM, f"a program that nobody stopped ended with {done.returncode}"
    rack.mount("inner", rack.path("new"), name)
    until(lambda: not os.path.ismount("new"), 2)
    with open("new/file", "w") as file:
        file.write("data")
        file.flush()
        os.fsync(file.fileno())
    state = rack.task(name)["state"]
    rack.fw("stop", name)
    beneath = os.listdir("new")
    return bool(beneath), f"after `volume mount` succeeded, its task was {state}; the folder beneath has {beneath}"


main(body)
