#!/usr/bin/python3
# id: ops-7
"""A service from before the upgrade writes to a mount by its full path. After `up` it writes to the folder beneath.

The script stands in for the earlier release with a mount of another tenant, of which the controller knows no users, and
by removing the host's record of the service's folders. CONTROL=1 keeps the record."""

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
    rack.fw("volume", "create", "data", "--size", "32MiB")
    rack.mount("data", "m", "m")
    run = ["run", "--detach", "--local", "16MiB", "--fate", "service", "--name", "job", "--tenant", "other"]
    rack.fw(*run, "--", "sh", "-c", f"echo start >> {rack.path('m/log')}; exec sleep 1000")
    until("the start", lambda: os.path.exists("m/log") and os.path.getsize("m/log"), 30)
    rack.fw("down")
    for lock in [] if CONTROL else rack.dir.glob("logs/tasks/*/*/job/lock"):
        lock.unlink()
    rack.up_again()
    logs = lambda: rack.fw("logs", "job", "--tenant", "other").stdout
    until("the second start", lambda: os.listdir("m") or "waiting for a volume" in logs(), 30)
    return bool(os.listdir("m")), f"the folder beneath the mount has {os.listdir('m')}"


main_with_rack(body)
