#!/usr/bin/python3
# id: folder-2
"""While an outer mount is dead, any user can read an inner mount that lies in a private folder of it.

CONTROL=1 leaves the outer mount alive."""

import os
import signal
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, SetUpFailed, sh, wait
from regressions.clients.area import main_with_rack


def body(rack):
    os.umask(0o022)
    rack.up()
    rack.fw("volume", "create", "outer", "--size", "32MiB")
    rack.mount("outer", "m", "outer")
    sh("mount", "--mkdir", "-t", "tmpfs", "inner", "m/private/in")
    os.chmod("m/private", 0o700)
    Path("m/private/in/file").write_text("secret")

    def reads():
        return sh("cat", "m/private/in/file", user=65534, group=65534, extra_groups=[], check=False).stdout

    if reads():
        raise SetUpFailed("the folder is not private")
    if not CONTROL:
        os.kill(rack.task("outer")["pid"], signal.SIGKILL)
    found = wait(reads, 5)
    return bool(found), f"another user read {found!r}"


main_with_rack(body)
