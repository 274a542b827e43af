#!/usr/bin/python3
# id: ops-8
"""A service from before the upgrade writes to a service mount by its full path, and after `up` to the folder beneath.

The script stands in for the earlier release with a mount of another tenant, of which the controller knows no users, and
by cutting the service's lock file down to what that release wrote. EARLIER names a real one's binary instead. Either way the
service must start once the mount is back. CONTROL=1 keeps the host's record of folders."""

import fcntl
import os
import signal
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, FATEWIRE, sh, until
from regressions.clients.area import main_with_rack


def body(rack):
    earlier = os.environ.get("EARLIER")
    before = lambda *argv: sh(earlier or FATEWIRE, *argv)
    before("up", "--detach", "--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1)
    Path("fate.toml").write_text("[class.service]\nrestart = true\n")
    before("fate", "apply", "fate.toml")
    before("tenant", "user", "other", "root")
    before("volume", "create", "data", "--size", "32MiB")
    before("volume", "mount", "data", "m", "--name", "m", "--fate", "service")
    run = ["run", "--detach", "--local", "16MiB", "--fate", "service", "--name", "job", "--tenant", "other"]
    before(*run, "--", "sh", "-c", f"echo start >> {rack.path('m/log')}; exec sleep 1000")
    until("the start", lambda: os.path.exists("m/log") and os.path.getsize("m/log"), 30)
    before("down")
    for lock in [] if CONTROL or earlier else rack.dir.glob("logs/tasks/*/*/job/lock"):
        os.truncate(lock, 16)
    # The mount's attempt waits for its lock, and signals the holder.
    signal.signal(signal.SIGUSR1, signal.SIG_IGN)
    with next(rack.dir.glob("logs/tasks/*/*/m/lock")).open("r+") as lock:
        fcntl.lockf(lock, fcntl.LOCK_EX)
        rack.fw("up", "--detach", check=False)
        logs = lambda: rack.fw("logs", "job", "--tenant", "other").stdout
        until("the second attempt", lambda: os.listdir("m") or "waiting for a volume" in logs(), 30)
        if beneath := os.listdir("m"):
            return True, f"the folder beneath the mount has {beneath}"
    until("the second start", lambda: sh("cat", "m/log", check=False).stdout == "start\n" * 2, 30)
    return False, "the service waited for the mount, and then started"


main_with_rack(body)
