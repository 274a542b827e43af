#!/usr/bin/python3
# id: access-8b
# expected to fail: A program outside `run` gets old listings through a dead `volume mount`'s open folders once the mount has restarted by itself.
# loss: old data
"""A failed mount that was shut down as designed still answers `stat` in a folder that is open, with stale data.

The mount is killed, its class mounts the volume again, that is changed, and a program outside `run` looks at what it has kept open.
CONTROL=1 leaves the kill out."""

import os
import signal
import sys

sys.dont_write_bytecode = True
from harness import CONTROL, sh, until
from regressions.clients.area import disk_of, is_replaced, main_with_rack


def body(rack):
    rack.up()
    rack.fw("volume", "create", "data", "--size", "32MiB")
    rack.spec("[class.service]\nrestart = true\n")
    rack.mount("data", rack.path("m"), "m", "--fate", "service")
    sh("sh", "-ec", "cd m; echo one > file; ln -s one current; touch gone; sync -f .; ls -l")
    folder = os.open("m", os.O_RDONLY)
    if not CONTROL:
        disk = disk_of("m")
        os.kill(rack.task("m")["pid"], signal.SIGKILL)
        until("the new mount", lambda: is_replaced("m", disk), 30)
    sh("sh", "-ec", "echo twotwo 1<> file; ln -sfn two current; mv gone new; sync -f .", cwd="m")
    try:
        size = os.stat("file", dir_fd=folder).st_size
    except OSError:
        return False, "`stat` gave an error"
    return size != 7, f"`stat` gave {size} bytes, and the file has 7"


main_with_rack(body)
