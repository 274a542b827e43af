#!/usr/bin/python3
# id: access-8b
# expected to fail: A program outside `run` gets old data through a dead `volume mount`'s mapped pages and open folders, once the mount has restarted by itself, or its volume is written from another host, by an ordinary user or through the library.
# loss: old data
"""A failed mount that was shut down as designed still answers mapped reads, and `stat` in a folder that is open, with stale data.

The mount is killed, its class mounts the volume again, that is changed, and a program outside `run` looks at what it has kept open.
CONTROL=1 leaves the kill out."""

import mmap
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
    mapped = mmap.mmap(os.open("m/file", os.O_RDWR), 3)
    mapped[:3]
    folder = os.open("m", os.O_RDONLY)
    if not CONTROL:
        disk = disk_of("m")
        os.kill(rack.task("m")["pid"], signal.SIGKILL)
        until("the new mount", lambda: is_replaced("m", disk), 30)
    sh("sh", "-ec", "echo twotwo 1<> file; ln -sfn two current; mv gone new; sync -f .", cwd="m")
    stale = []
    for name, look, latest in [
        ("mmap", lambda: mapped[:3], b"two"),
        ("stat", lambda: os.stat("file", dir_fd=folder).st_size, 7),
    ]:
        try:
            if (got := look()) != latest:
                stale.append(f"{name} gave {got}")
        except OSError:
            pass
    return bool(stale), "; ".join(stale) or "every answer was the latest, or an error"


main_with_rack(body)
