#!/usr/bin/python3
# id: mounts-3
"""A service whose folders this host has not recorded, as after an upgrade, starts beneath the mount of its working folder.

The mount and the program are services of two tenants. CONTROL=1 keeps the record."""

import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, until
from regressions.clients.area import main_with_rack


def body(rack):
    rack.fw("up", "--detach", "--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1)
    Path("fate.toml").write_text("[class.service]\nrestart = true\n")
    rack.fw("fate", "apply", "fate.toml")
    rack.fw("tenant", "user", "other", "root")
    rack.fw("volume", "create", "data", "--size", "32MiB")
    rack.mount("data", "m", "m", "--fate", "service")
    run = ["run", "--detach", "--local", "16MiB", "--fate", "service", "--name", "job", "--tenant", "other"]
    rack.fw(*run, "--", "sh", "-c", f"stat -c %i . >> {rack.path('starts')}; exec sleep 1000", cwd="m")
    starts = lambda: Path("starts").read_text().split() if os.path.exists("starts") else []
    for count in range(1, 4):
        until("the start", lambda count=count: len(starts()) >= count, 30)
        if count < 3:
            rack.fw("down")
            for lock in [] if CONTROL else rack.dir.glob("logs/tasks/*/*/job/lock"):
                lock.unlink()
            rack.up_again()
    return set(starts()) != {"2"}, f"the inodes of its working folder were {starts()}; that of the volume's root is 2"


main_with_rack(body)
