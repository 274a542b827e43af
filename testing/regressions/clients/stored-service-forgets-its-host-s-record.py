#!/usr/bin/python3
"""Up to controller state 6, each host kept a service's folders in its lock file. Such a service must still wait for its mount.

The script writes that record for a service of which the controller knows no folder. EARLIER names that release's binary
instead. The service must then wait even without the lock file."""

import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import FATEWIRE, sh, until
from regressions.clients.area import main_with_rack


def number(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + number(value >> 7)


def body(rack):
    earlier = os.environ.get("EARLIER")
    before = lambda *argv: sh(earlier or FATEWIRE, *argv)
    before("up", "--detach", "--racks", 2, "--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1)
    Path("fate.toml").write_text("[class.service]\nrestart = true\n")
    before("fate", "apply", "fate.toml")
    before("volume", "create", "data", "--size", "32MiB")
    before("volume", "mount", "data", "m")
    script = f"echo started; [ ! -e save ] || {{ rm save; echo >> {rack.path('m/log')}; }}; exec sleep 1000"
    if earlier:
        Path("save").touch()
    before("run", "--detach", "--local", "16MiB", "--fate", "service", "--name", "job", "--rack", 1, "--", "sh", "-c", script)
    until("the start", lambda: "started" in before("logs", "job").stdout and (not earlier or os.path.exists("m/log")), 30)
    before("down")
    lock = next(rack.dir.glob("logs/tasks/*/*/job/lock"))
    if not earlier:
        service, folder = next(int(it.name) for it in lock.parent.glob("[0-9]*")), rack.path("m").encode()
        with lock.open("r+b") as file:
            file.seek(16)
            file.write(b"\0" + number(service) + b"\1\0" + number(len(folder)) + folder + b"\1")
    logs = lambda text: rack.fw("logs", "job").stdout.count(text)
    for starts in range(1, 3 if earlier else 2):
        rack.up_again()
        until("the attempt", lambda starts=starts: logs("started") > starts or logs("waiting for a volume") >= starts, 30)
        if logs("started") > starts:
            return True, f"it started on the bare folder, which has {os.listdir('m')}"
        rack.mount("data", "m", "m")
        until("the next start", lambda starts=starts: logs("started") > starts, 30)
        rack.fw("down")
        lock.unlink()
    return False, "it waited for its mount"


main_with_rack(body)
