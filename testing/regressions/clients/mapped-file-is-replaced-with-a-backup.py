#!/usr/bin/python3
# id: connect-9
"""The file beneath a --map is replaced from outside, by a command that keeps a backup. The task does not fail, and what
it then writes and syncs goes to a local file. CONTROL=1 keeps no backup, which fails the task as it should."""


import os
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, FATEWIRE, sh, until
from regressions.clients.area import main_with_rack

PROGRAM = "touch ready; until [ -e go ]; do sleep 0.05; done; echo hello > board && sync board"


def body(rack):
    rack.up()
    rack.fw("volume", "create", "data", "--size", "1MiB")
    task = subprocess.Popen([FATEWIRE, "run", "--local", "16MiB", "--map", "data:board", "--", "sh", "-c", PROGRAM])
    until("the program to start", lambda: os.path.exists("ready"), 30)
    Path("new").touch()
    sh("mv", *([] if CONTROL else ["--backup"]), "new", "board")
    Path("go").touch()
    status = task.wait(60)
    found = rack.fw("run", "--local", "16MiB", "--map", "data:again", "--", "head", "-c", "5", "again").stdout
    return status == 0 and found != "hello", f"the task ended with {status}, and the volume has {found!r}"


main_with_rack(body)
