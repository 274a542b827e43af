#!/usr/bin/python3
# id: ops-7b
# variants: MODE=dead
"""A service that is new to a host writes by its full path to another tenant's service mount, which has yet to start.

The script stands in for the move from another host by removing this host's record of the service. It must wait for the
mount, and then start. With MODE=dead the mount has failed instead, which must not hold back a service that never used it.
CONTROL=1 keeps the record."""

import fcntl
import os
import signal
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, FATEWIRE, sh, until, wait
from regressions.clients.area import main_with_rack


def body(rack):
    is_dead = os.environ.get("MODE") == "dead"
    rack.fw("up", "--detach", "--racks", 2, "--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1)
    Path("fate.toml").write_text("[class.service]\nrestart = true\n")
    rack.fw("fate", "apply", "fate.toml")
    rack.fw("tenant", "user", "other", "root")
    rack.fw("volume", "create", "data", "--size", "32MiB")
    rack.mount("data", "m", "m", "--fate", "service")
    log = Path(rack.path("log" if is_dead else "m/log"))
    run = ["run", "--detach", "--local", "16MiB", "--fate", "service", "--name", "job", "--tenant", "other", "--rack", 1]
    rack.fw(*run, "--", "sh", "-c", f"echo start >> {log}; exec sleep 1000")
    starts = lambda: sh("cat", log, check=False).stdout.count("start")
    until("the start", starts, 30)
    if is_dead:
        rack.crash("r0-proc0")
        until("the mount to fail", lambda: sh("ls", "m", check=False).returncode, 30)
    else:
        rack.fw("down")
    for lock in [] if CONTROL else rack.dir.glob("logs/tasks/*/*/job/lock"):
        lock.unlink()
    if is_dead:
        os.kill(until("the task", lambda: (rack.task("job") or {}).get("pid"), 30), signal.SIGKILL)
        has_started = wait(lambda: starts() >= 2, 60)
        return not has_started, f"beside a dead mount, the service started {starts()} times"
    # The mount's attempt waits for its lock, and signals the holder.
    signal.signal(signal.SIGUSR1, signal.SIG_IGN)
    with next(rack.dir.glob("logs/tasks/*/*/m/lock")).open("r+") as lock:
        fcntl.lockf(lock, fcntl.LOCK_EX)
        up = subprocess.Popen([FATEWIRE, "up", "--detach"])
        folder = next(rack.dir.glob("logs/tasks/*/*/job"))
        is_waiting = lambda: sh("grep", "-rqs", "waiting for a volume", folder, check=False).returncode == 0
        until("the second attempt", lambda: os.listdir("m") or is_waiting(), 60)
        if beneath := os.listdir("m"):
            return True, f"the folder beneath the mount has {beneath}"
    up.wait(120)
    until("the second start", lambda: starts() >= 2, 60)
    return False, "the service waited for the mount, and then started"


main_with_rack(body)
