#!/usr/bin/python3
# id: access-18
"""A foreground task with the name of a service that waits to restart is taken for that service, and its clean end removes the service for good.

The service crashes five times, so it waits 1.6 s. Meanwhile its owner tries it by hand, with the same --name and without --detach.
The start that was due still happens, but after its next crash nothing restarts it. CONTROL=1 uses another name."""

import os
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, say, until, wait
from regressions.clients.area import main_with_rack


def body(rack):
    rack.up(processors=1)
    Path("fate.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
    rack.fw("fate", "apply", "fate.toml")
    rack.fw(
        "run",
        "--detach",
        "--local",
        "16MiB",
        "--fate",
        "service",
        "--name",
        "web",
        "--",
        "sh",
        "-c",
        "[ -e fixed ] && exec sleep 1000; sleep 0.1; kill -9 $$",
    )
    until("the fifth failure", lambda: "in 1.6s" in rack.fw("events").stdout, 20)
    os.mknod("fixed")
    by_hand = rack.fw("run", "--local", "16MiB", "--name", "other" if CONTROL else "web", "--", "true", check=False)
    pid = until("the start that was due", lambda: (task := rack.task("web"))["state"] == "running" and task["pid"], 8)
    time.sleep(0.5)
    os.kill(pid, 9)
    back = wait(lambda: (task := rack.task("web"))["state"] == "running" and task["pid"] not in (pid, None), 10)
    say(f"the run by hand gave {by_hand.returncode};", rack.fw("status").stdout.splitlines()[0])
    return not back, "the service came back" if back else "the service is gone, and nothing says so"


main_with_rack(body)
