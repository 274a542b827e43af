#!/usr/bin/python3
# id: clients-7
"""After `fatewire stop`, a bind mount of the file system (as a container has) goes on answering from its cache.

The volume is mounted again and a file is changed. A read through the old bind mount, or through a descriptor opened
there, must give the new value or an error. CONTROL=1 opens the file through the mount point itself."""

import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, sh
from regressions.clients.area import main_with_rack


def body(rack):
    rack.up()
    path, bound = rack.path("mnt"), rack.path("container")
    rack.fw("volume", "create", "data", "--size", "64MiB")
    rack.mount("data", path, "first")
    Path(f"{path}/value").write_text("one")
    os.mkdir(bound)
    if not CONTROL:
        sh("mount", "--bind", path, bound)
    fd = os.open(f"{path if CONTROL else bound}/value", os.O_RDONLY)
    rack.fw("stop", "first")
    rack.mount("data", path, "second")
    with open(f"{path}/value", "w") as file:
        file.write("two")
        file.flush()
        os.fsync(file.fileno())
    try:
        got = os.pread(fd, 3, 0).decode()
    except OSError as error:
        return False, f"the read gave {error.strerror}"
    return got != "two", f"a file left open across `stop` read {got!r} after 'two' was fsynced through the new mount"


main_with_rack(body)
