#!/usr/bin/python3
# id: nest-7
"""A service works in a folder on another tenant's mount, which fails, and then it crashes. Each restart fails at once, and counts towards
giving the service up, where it should wait for the mount. CONTROL=1 works in the mount's top folder."""

import os
import signal
import sys
from pathlib import Path

sys.dont_write_bytecode = True
import time

from harness import CONTROL, sh, until
from regressions.clients.area import main_with_rack


def body(rack):
    rack.fw("up", "--detach", "--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1)
    Path("fate.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
    rack.fw("fate", "apply", "fate.toml")
    rack.fw("volume", "create", "data", "--size", "32MiB", "--tenant", "other")
    rack.mount("data", "m", "m", "--tenant", "other")
    folder = "m" if CONTROL else "m/sub"
    sh("sh", "-ec", f"mkdir -p {folder}; echo tick > {folder}/file; sync -f m")
    start = "run", "--detach", "--name", "web", "--fate", "service", "--local", "16MiB", "--"
    rack.fw(*start, "sh", "-c", "cat file; exec sleep 1000", cwd=folder)

    def log():
        return rack.fw("logs", "web", check=False).stdout

    until("the service to start", lambda: "tick" in log(), 30)
    os.kill(rack.task("m")["pid"], signal.SIGKILL)
    until("the mount's failure", lambda: sh("sync", "m", check=False).returncode, 30)
    os.kill(rack.task("web")["pid"], signal.SIGKILL)
    time.sleep(3)
    until("the new mount", lambda: rack.fw("volume", "mount", "data", "m", "--tenant", "other", check=False).returncode == 0, 30)
    until("the service to start again", lambda: log().count("tick") > 1, 60)
    return "cannot start" in log(), f"its log is {log()!r}"


main_with_rack(body)
