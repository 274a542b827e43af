#!/usr/bin/python3
# id: access-10
"""A `restart = true` mount at an absolute path never comes back if the folder in which `volume mount` was typed has since been removed.

CONTROL=1 keeps the folder."""

import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, wait
from regressions.clients.area import main_with_rack


def body(rack):
    rack.up()
    Path("fate.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
    rack.fw("fate", "apply", "fate.toml")
    rack.fw("volume", "create", "data", "--size", "32MiB")
    os.mkdir("deploy")
    rack.fw("volume", "mount", "data", rack.path("m"), "--name", "m", "--fate", "service", cwd="deploy")
    CONTROL or os.rmdir("deploy")
    rack.fw("down")
    rack.up_again()
    back = wait(lambda: os.path.ismount("m"), 10)
    return not back, "it came back" if back else rack.fw("logs", "m").stdout.splitlines()[-1]


main_with_rack(body)
