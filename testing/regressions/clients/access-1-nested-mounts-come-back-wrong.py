#!/usr/bin/python3
"""A volume that is mounted inside another (db/ and db/wal/), both with `restart = true`, loses its place.

Case "crash": the outer mount is killed and restarts. Case "up": `down` and `up`. Afterwards the rack is `healthy`, yet db/wal
is a plain folder of the outer volume: the inner volume's fsynced file is gone from it, and new fsynced files go to the wrong volume.
CONTROL=1 puts the two side by side. Uses clients_common.py."""

import os
import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from clients_common import *


def save(path):
    with open(path, "w") as file:
        file.write("confirmed")
        file.flush()
        os.fsync(file.fileno())


def body(rack):
    rack.up()
    Path("fate.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
    rack.fw("fate", "apply", "fate.toml")
    healthy = lambda: ": healthy" in rack.fw("status").stdout.splitlines()[0]
    bad = []

    def pair(tag):
        outer = rack.path(tag)
        inner = outer + ("-wal" if CONTROL else "/wal")
        for name, path in ((tag, outer), (tag + "-wal", inner)):
            rack.fw("volume", "create", name, "--size", "32MiB")
            rack.mount(name, path, name, "--fate", "service")
        sh("sync", "--file-system", outer)
        save(inner + "/first")
        return tag, inner

    def check(tag, inner):
        task, found = rack.task(tag + "-wal"), os.path.exists(inner + "/first")
        save(inner + "/second")
        say(
            f"{tag}: the inner mount's task is {task and task['state']}; its fsynced file is {'there' if found else 'MISSING'}"
        )
        if not found:
            bad.append(tag)

    crash = pair("crash")
    old = rack.task("crash")
    os.kill(old["pid"], signal.SIGKILL)
    until(
        lambda: (now := rack.task("crash"))["id"] != old["id"] and now["state"] == "running" and healthy(),
        20,
        "the restart",
    )
    time.sleep(2)
    say(rack.fw("status").stdout.splitlines()[0])
    check(*crash)
    pairs = [pair(f"up{n}") for n in range(4)]
    rack.fw("down")
    rack.up_again()
    until(healthy, 30, "a healthy rack")
    time.sleep(2)
    say(rack.fw("status").stdout.splitlines()[0])
    for it in pairs:
        check(*it)
    return bool(
        bad
    ), f"under 'healthy', the inner volume is not at its path in: {bad}" if bad else "every volume is at its path"


main(body)
