#!/usr/bin/python3
# id: access-8b
# expected to fail: the kernel keeps the mapped pages and open folders of a dead mount
"""A failed mount that was shut down as designed still answers mapped reads, and `stat` in a folder that is open, with stale data.

The mount is killed, the volume is mounted elsewhere and changed, and a program outside `run` looks at the old path.
CONTROL=1 leaves the kill out, and makes the changes through the same mount."""

import mmap
import os
import signal
import sys

sys.dont_write_bytecode = True
from harness import CONTROL, sh, until
from regressions.clients.area import main_with_rack


def body(rack):
    rack.up()
    rack.fw("volume", "create", "data", "--size", "32MiB")
    rack.mount("data", "m", "m")
    sh("sh", "-ec", "cd m; echo one > file; ln -s one current; touch gone; sync -f .; ls -l")
    mapped = mmap.mmap(os.open("m/file", os.O_RDWR), 3)
    mapped[:3]
    folder = os.open("m", os.O_RDONLY)
    if not CONTROL:
        os.kill(rack.task("m")["pid"], signal.SIGKILL)
        until(
            "the failure",
            lambda: rack.task("m")["state"] == "failed" and sh("cat", "m/file", check=False).returncode,
            10,
        )
        until("the new mount", lambda: rack.fw("volume", "mount", "data", "m2", check=False).returncode == 0, 10)
    sh("sh", "-ec", "echo twotwo 1<> file; ln -sfn two current; mv gone new; sync -f .", cwd="m" if CONTROL else "m2")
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
