#!/usr/bin/python3
# id: connect-13
"""A mount that restarts was made in a session with a TMPDIR of its own, which is removed at logout. After `down` and `up`
the mount never comes back. CONTROL=1 keeps the folder."""


import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, until
from regressions.clients.area import main_with_rack


def body(rack):
    rack.up()
    Path("fate.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
    rack.fw("fate", "apply", "fate.toml")
    rack.fw("volume", "create", "data", "--size", "32MiB")
    os.mkdir("session")
    environment = os.environ | {"TMPDIR": rack.path("session")}
    rack.fw("volume", "mount", "data", "m", "--name", "m", "--fate", "service", env=environment)
    if not CONTROL:
        os.rmdir("session")
    rack.fw("down")
    rack.up_again()

    def refusals():
        return rack.fw("logs", "m", check=False).stdout.count("cannot use")

    until("the mount to start or be refused", lambda: os.path.ismount("m") or refusals() >= 3, 30)
    return not os.path.ismount("m"), f"{refusals()} starts were refused"


main_with_rack(body)
