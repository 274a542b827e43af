#!/usr/bin/python3
# id: access-8
# variants: MODE=slow
"""A failed mount that was shut down as designed still answers `ls`, `stat` and `readlink`, with stale data.

The mount is killed, the volume is mounted elsewhere and changed, and a program outside `run` looks at the old path.
MODE=slow delays the `mkfs.ext4` of the tombstone by a second, as on a busy host.
CONTROL=1 leaves the kill out, and makes the changes through the same mount."""

import os
import shutil
import signal
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, sh, until
from regressions.clients.area import main_with_rack


def body(rack):
    if os.environ.get("MODE") == "slow":
        delay = 'case "$*" in *has_journal*) sleep 1; esac'
        Path("mkfs.ext4").write_text(f'#!/bin/sh\n{delay}\nexec {shutil.which("mkfs.ext4")} "$@"\n')
        os.chmod("mkfs.ext4", 0o755)
        os.environ["PATH"] = f"{rack.root}:{os.environ['PATH']}"
    rack.up()
    rack.fw("volume", "create", "data", "--size", "32MiB")
    rack.mount("data", "m", "m")
    sh("sh", "-ec", "cd m; echo one > file; ln -s one current; touch gone; sync -f .; ls -l")
    if not CONTROL:
        os.kill(rack.task("m")["pid"], signal.SIGKILL)
        until("the failure", lambda: rack.task("m")["state"] == "failed", 10)
        until("the new mount", lambda: rack.fw("volume", "mount", "data", "m2", check=False).returncode == 0, 10)
    sh("sh", "-ec", "echo twotwo 1<> file; ln -sfn two current; mv gone new; sync -f .", cwd="m" if CONTROL else "m2")
    stale = []
    for name, look, latest in [
        ("stat", lambda: os.stat("m/file").st_size, 7),
        ("readlink", lambda: os.readlink("m/current"), "two"),
        ("ls", lambda: sorted(os.listdir("m")), ["current", "file", "lost+found", "new"]),
    ]:
        try:
            if (got := look()) != latest:
                stale.append(f"{name} gave {got}")
        except OSError:
            pass
    return bool(stale), "; ".join(stale) or "every answer was the latest, or an error"


main_with_rack(body)
