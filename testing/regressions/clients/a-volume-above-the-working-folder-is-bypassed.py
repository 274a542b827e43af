#!/usr/bin/python3
"""`run --volume data:..` covers the working folder, which the volume does not have. The program must not start, or else
must work in the volume. It stays in the host's folder, and its files are not on the volume. CONTROL=1 gives the same PATH
without `..`."""

import os
import sys

sys.dont_write_bytecode = True
from harness import CONTROL
from regressions.clients.area import main_with_rack


def body(rack):
    rack.up()
    rack.fw("volume", "create", "data", "--size", "32MiB")
    os.makedirs("project/build")
    path = os.path.abspath("project") if CONTROL else ".."
    done = rack.fw("run", "--local", "16MiB", "--volume", f"data:{path}", "--", "touch", "saved", cwd="project/build", check=False)
    return os.path.exists("project/build/saved"), f"run gave {done.returncode}, and the host has {os.listdir('project/build')}"


main_with_rack(body)
