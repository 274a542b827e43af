#!/usr/bin/python3
# id: connect-2
"""A service waits for a volume to be mounted on its folder. A short job with the same name is admitted meanwhile, and
its end removes the service. The start that was waiting still happens, but nothing restarts it after its next crash.
CONTROL=1 gives the job another name."""


import os
import signal
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, until, wait
from regressions.clients.area import main_with_rack


def body(rack):
    rack.fw("up", "--detach", "--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1)
    Path("fate.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
    rack.fw("fate", "apply", "fate.toml")
    rack.fw("volume", "create", "outer", "--size", "32MiB", "--tenant", "other")
    rack.mount("outer", "m", "outer", "--tenant", "other")
    rack.fw("run", "--detach", "--name", "inner", "--fate", "service", "--local", "16MiB", "--", "sleep", 1000, cwd="m")
    rack.fw("stop", "outer")
    os.kill(rack.task("inner")["pid"], signal.SIGKILL)
    until("the service to wait", lambda: "is waiting for a volume" in rack.fw("logs", "inner", check=False).stdout, 30)

    job = rack.fw("run", "--name", "other" if CONTROL else "inner", "--local", "16MiB", "--", "true", check=False)
    rack.mount("outer", "m", "outer", "--tenant", "other")

    def pid():
        return (task := rack.task("inner"))["state"] == "running" and task["pid"]

    os.kill(old := until("the start that was waiting", pid, 30), signal.SIGKILL)
    is_back = wait(lambda: pid() not in (old, False, None), 10)
    health = rack.fw("status").stdout.splitlines()[0]
    is_lost = not is_back and job.returncode == 0 and ": healthy" in health
    return is_lost, f"the job gave {job.returncode}; the service is {'back' if is_back else 'gone'}; {health}"


main_with_rack(body)
