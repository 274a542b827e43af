#!/usr/bin/python3
# id: access-16
"""A service that waits for its failed mount restarts when the volume is mounted at ANY path, and saves into the bare folder at its own.

After a mount's crash the operator unmounts it, as docs/storage.md says, and mounts the volume at inspect/ to look at it first.
CONTROL=1 mounts it at the old path."""

import os
import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, say, sh, until
from regressions.clients.area import main_with_rack


def body(rack):
    rack.up()
    Path("fate.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
    rack.fw("fate", "apply", "fate.toml")
    rack.fw("volume", "create", "data", "--size", "32MiB")
    rack.mount("data", "m", "m")
    rack.fw(
        "run",
        "--detach",
        "--local",
        "16MiB",
        "--fate",
        "service",
        "--name",
        "writer",
        "--",
        "sh",
        "-c",
        "while :; do echo line >> m/log && sync m/log m && echo confirmed; sleep 0.1; done",
    )
    confirmed = lambda: rack.fw("logs", "writer").stdout.count("confirmed")
    until("the first line", confirmed, 10)
    os.kill(rack.task("m")["pid"], signal.SIGKILL)
    until(
        "the failure",
        lambda: rack.task("writer")["state"] == "failed" and sh("umount", "m", check=False).returncode == 0,
        10,
    )
    place = "m" if CONTROL else "inspect"
    until("the new mount", lambda: rack.fw("volume", "mount", "data", place, check=False).returncode == 0, 10)
    time.sleep(2)
    say(rack.fw("status").stdout.splitlines()[0])
    rack.fw("stop", "writer")
    kept = Path(place + "/log").read_text().count("line")
    return kept < confirmed(), f"{confirmed()} lines were confirmed, and the volume has {kept}"


main_with_rack(body)
