#!/usr/bin/python3
# id: connect-10
"""A service works in a folder whose volume another rack has mounted. The mount is killed and restarts. The service does
not fail with it, and gets I/O errors for good. CONTROL=1 has both in one rack."""


import os
import signal
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, sh, until, wait
from regressions.clients.area import disk_of, is_replaced, main_with_rack


def body(rack):
    rack.fw("up", "--detach", "--racks", 2, "--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1)
    Path("fate.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
    rack.fw("fate", "apply", "fate.toml")
    place = "--rack", 0 if CONTROL else 1
    rack.fw("volume", "create", "data", "--size", "32MiB", *place)
    rack.mount("data", rack.path("m"), "m", "--fate", "service", *place)
    Path("m/file").write_text("tick\n")
    sh("sync", "--file-system", "m")
    start = "run", "--detach", "--name", "web", "--fate", "service", "--local", "16MiB", "--rack", 0, "--"
    rack.fw(*start, "sh", "-c", "while :; do cat file; sleep 0.1; done", cwd="m")

    def ticks():
        return rack.fw("logs", "web", check=False).stdout.count("tick")

    until("the service to start", ticks, 30)
    device = disk_of("m")
    os.kill(rack.task("m")["pid"], signal.SIGKILL)
    until("the mount to restart", lambda: is_replaced("m", device), 30)
    before = ticks()
    works = wait(lambda: ticks() > before, 15)
    return not works, f"the service is {rack.task('web')['state']}, and {'reads' if works else 'cannot read'} its file"


main_with_rack(body)
