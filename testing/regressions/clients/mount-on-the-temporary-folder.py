#!/usr/bin/python3
# id: connect-5
"""A volume is mounted on the temporary folder, as on /tmp for a build. The command fails, blames the fuse module, and
leaves a dead file system there, so that no program can make a temporary file. CONTROL=1 mounts it beside that folder."""


import os
import sys

sys.dont_write_bytecode = True
from harness import CONTROL, sh, wait
from regressions.clients.area import main_with_rack


def body(rack):
    rack.up()
    rack.fw("volume", "create", "scratch", "--size", "32MiB")
    os.mkdir("tmp")
    environment = os.environ | {"TMPDIR": rack.path("tmp")}
    done = rack.fw("volume", "mount", "scratch", "other" if CONTROL else "tmp", env=environment, check=False)
    is_broken = wait(lambda: sh("mktemp", env=environment, check=False).returncode, 2)
    state = "gives errors" if is_broken else "works"
    return bool(is_broken), f"the command gave {done.returncode} {done.stderr.strip()!r}, and the folder {state}"


main_with_rack(body)
