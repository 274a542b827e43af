#!/usr/bin/python3
# id: connect-4
"""A file is bind-mounted inside a volume, as resolv.conf is in a chroot. The mount is killed, and every restart is then
refused. CONTROL=1 binds a folder."""


import os
import signal
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, sh, until
from regressions.clients.area import disk_of, is_replaced, main_with_rack


def body(rack):
    rack.up()
    Path("fate.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
    rack.fw("fate", "apply", "fate.toml")
    rack.fw("volume", "create", "data", "--size", "32MiB")
    rack.mount("data", rack.path("m"), "m", "--fate", "service")
    sh("mkdir" if CONTROL else "touch", "settings", "m/settings")
    sh("sync", "--file-system", "m")
    sh("mount", "--bind", "settings", "m/settings")
    device = disk_of("m")
    os.kill(rack.task("m")["pid"], signal.SIGKILL)

    def refusals():
        return rack.fw("logs", "m", check=False).stdout.count("is not a folder")

    until("the mount to restart or be refused", lambda: is_replaced("m", device) or refusals() >= 3, 30)
    return not is_replaced("m", device), f"{refusals()} restarts were refused"


main_with_rack(body)
