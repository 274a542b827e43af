#!/usr/bin/python3
# id: connect-1
"""A service waits for the volume that holds its working folder. As its log advises, it is stopped, and a mount of the
default class takes its name. The command succeeds, but the new mount is stopped at once, and a file that is synced
there lands in the folder beneath. With MODE=run, the new task is a program in the foreground, which gets SIGTERM.
CONTROL=1 gives the new task another name."""

# variants: MODE=run

import os
import signal
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, until, wait
from regressions.clients.area import main_with_rack


def body(rack):
    rack.fw("up", "--detach", "--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1)
    Path("fate.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
    rack.fw("fate", "apply", "fate.toml")
    rack.fw("volume", "create", "outer", "--size", "32MiB", "--tenant", "other")
    rack.mount("outer", "m", "outer", "--tenant", "other")
    rack.fw("volume", "create", "inner", "--size", "32MiB")
    rack.fw("run", "--detach", "--name", "inner", "--fate", "service", "--local", "16MiB", "--", "sleep", 1000, cwd="m")
    rack.fw("stop", "outer")
    os.kill(rack.task("inner")["pid"], signal.SIGKILL)
    until("the service to wait", lambda: "is waiting for a volume" in rack.fw("logs", "inner", check=False).stdout, 30)
    rack.fw("stop", "inner")

    name = "other" if CONTROL else "inner"
    if os.environ.get("MODE") == "run":
        done = rack.fw("run", "--name", name, "--local", "16MiB", "--", "sleep", "1", check=False)
        return done.returncode == -signal.SIGTERM, f"a program that nobody stopped ended with {done.returncode}"
    rack.mount("inner", rack.path("new"), name)
    wait(lambda: not os.path.ismount("new"), 2)
    with open("new/file", "w") as file:
        file.write("data")
        file.flush()
        os.fsync(file.fileno())
    state = rack.task(name)["state"]
    rack.fw("stop", name)
    beneath = os.listdir("new")
    return bool(beneath), f"after `volume mount` succeeded, its task was {state}; the folder beneath has {beneath}"


main_with_rack(body)
