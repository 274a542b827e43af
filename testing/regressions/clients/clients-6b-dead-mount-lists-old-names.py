#!/usr/bin/python3
# expected to fail: ext4 answers listings and `stat` from its cache after it has been shut down
"""A dead mount still lists a file that has since been deleted through a new mount. CONTROL=1 deletes nothing."""

import os
import signal
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from clients_common import *


def body(rack):
    rack.up()
    old, new = rack.path("old"), rack.path("new")
    rack.fw("volume", "create", "data", "--size", "64MiB")
    rack.mount("data", old, "first")
    Path(old, "name").touch()
    sh("sync", "--file-system", old)
    os.kill(rack.task("first")["pid"], signal.SIGKILL)
    until(lambda: rack.task("first")["state"] == "failed", 20, "the mount's task to fail")
    rack.mount("data", new, "second")
    if not CONTROL:
        Path(new, "name").unlink()
    sh("sync", "--file-system", new)
    try:
        listed = sorted(os.listdir(old))
    except OSError as error:
        return False, f"the dead mount gave {error.strerror}"
    return listed != sorted(os.listdir(new)), f"the dead mount lists {listed}"


main(body)
