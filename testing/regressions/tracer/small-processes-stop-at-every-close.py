#!/usr/bin/env python3
# traced only: it tests the tracer's light filter
"""A process with one thread stops at every `close`, or one that needs those stops lacks them or has lost a right."""

import os
import socket
import subprocess

from harness import FATEWIRE, PagingRack, main

WIDENING = ["socket", "receive", "reaper", "setuid", "unshare", "clone-user", "clone-pid"]
SCENES = ["grow", "fork", "vfork", "churn", "script", "stops", "setuid-file", *WIDENING, *(f"{it} paged" for it in WIDENING)]
SCENES += ["stopped-script", "no-vdso paged", "no-vdso-child paged"]


def test():
    with PagingRack() as rack, socket.socket() as inherited:
        plain, marked = (rack.build("light-filter.c", name=name) for name in ("plain", "marked"))
        os.chown(marked, 65534, -1)
        os.chmod(marked, 0o4755)
        for scene in SCENES:
            if scene == "setuid-file" and os.statvfs(marked).f_flag & os.ST_NOSUID:
                continue
            ended = subprocess.run(
                [FATEWIRE, "run", "--local", "64MiB", "--", marked if scene == "setuid-file" else plain, *scene.split()],
                env=rack.env,
                stdin=inherited if scene == "stops" else subprocess.DEVNULL,
                capture_output=True,
                text=True,
                check=False,
            )
            if ended.returncode:
                return True, f"{scene}: {ended.stdout}{ended.stderr}"
        return False, "each process stopped only once it had to"


main(test)
