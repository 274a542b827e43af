#!/usr/bin/env python3
# id: fate-11
"""When a mount starts again, root follows a symbolic link that the tenant's user has put in its path.

The operator mounts bob's volume in bob's home, with `restart = true`. Bob renames the folder above the mount point and puts
a link in its place. At the next start, his files cover a folder that only root may change. Here that is a stand-in within
the script's temporary folder. Needs root.

With CONTROL=1 bob makes no link.
"""

import os
import subprocess
import time
from pathlib import Path

from harness import CONTROL, main
from regressions.fate.area import FateRack, wait

BOB = 61732


def test():
    with FateRack("[class.service]\nrestart = true\n") as rack:
        home, guarded = rack.path("home"), rack.path("root-only")
        os.mkdir(guarded, 0o755), os.mkdir(home), os.chown(home, BOB, BOB)
        Path(guarded + "/settings").write_text("root's")
        bob = lambda script: subprocess.run(
            ["sh", "-ec", script], user=BOB, group=BOB, extra_groups=[], cwd=home, check=True
        )
        bob("mkdir -p work/data")
        rack.fw("volume", "create", "data", "--size", "32MiB", "--tenant", "bob")
        rack.fw(
            "volume",
            "mount",
            "data",
            home + "/work/data",
            "--tenant",
            "bob",
            "--fate",
            "service",
            "--name",
            "mount",
            "--on",
            "r0-proc0",
        )
        os.chown(home + "/work/data", BOB, BOB)
        bob('printf "bob\'s" > work/data/settings; sync -f work/data')
        if not CONTROL:
            bob(f"mv work moved; mkdir work; ln -s {guarded} work/data")
        first = rack.task("mount")["id"]
        rack.fw("declare-dead", "r0-proc0")
        wait(lambda: rack.task("mount")["id"] != first, 10)
        time.sleep(2)
        text = Path(guarded + "/settings").read_text()
        rack.fw("stop", "mount", "--tenant", "bob", check=False)
    return text != "root's", f"the file in root's folder is now {text}"


main(test)
