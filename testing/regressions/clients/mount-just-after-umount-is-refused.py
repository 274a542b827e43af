#!/usr/bin/python3
# id: ops-10
# variants: FATE=service
"""`volume mount` right after `umount` is refused, as the old task has yet to end. CONTROL=1 waits for that task."""

import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, sh, until
from regressions.clients.area import main_with_rack


def body(rack):
    rack.up()
    Path("fate.toml").write_text("default = 'plain'\n[class.plain]\n[class.service]\nrestart = true\n")
    rack.fw("fate", "apply", "fate.toml")
    rack.fw("volume", "create", "data", "--size", "32MiB")
    mount = "volume", "mount", "data", "m", "--name", "m", "--fate", os.environ.get("FATE", "plain")
    rack.fw(*mount)
    for turn in map(str, range(10)):
        Path("m/file").write_text(turn)
        sh("umount", "m")
        if CONTROL:
            until("the old task's end", lambda: rack.task("m")["state"] != "running", 10)
        if (again := rack.fw(*mount, check=False)).returncode:
            return True, f"the mount said {again.stderr.strip()!r}"
        if Path("m/file").read_text() != turn:
            return True, "the file was lost"
    return False, "ten mounts succeeded"


main_with_rack(body)
