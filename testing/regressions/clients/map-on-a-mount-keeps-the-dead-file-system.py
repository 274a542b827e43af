#!/usr/bin/python3
# id: connect-11
"""A service has a --map whose path lies on a mounted volume. That mount is killed and restarts. The service does not
fail, but goes on seeing the dead file system, so it cannot save there. CONTROL=1 puts the mapped file elsewhere."""


import os
import signal
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, until, wait
from regressions.clients.area import disk_of, is_replaced, main_with_rack

PROGRAM = "until [ -e go ]; do sleep 0.05; done; until echo saved > m/file; do sleep 0.1; done; exec sleep 1000"


def body(rack):
    rack.up()
    Path("fate.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
    rack.fw("fate", "apply", "fate.toml")
    rack.fw("volume", "create", "data", "--size", "32MiB")
    rack.fw("region", "create", "board", "--size", "1MiB")
    rack.mount("data", rack.path("m"), "m", "--fate", "service")
    start = "run", "--detach", "--name", "web", "--fate", "service", "--local", "16MiB"
    rack.fw(*start, "--map", "board:board" if CONTROL else "board:m/board", "--", "sh", "-c", PROGRAM)
    device = disk_of("m")
    os.kill(rack.task("m")["pid"], signal.SIGKILL)
    until("the mount to restart", lambda: is_replaced("m", device), 30)
    Path("go").touch()
    has_saved = wait(lambda: os.path.exists("m/file"), 10)
    log = rack.fw("logs", "web").stdout.splitlines()[-1:]
    return not has_saved, f"the service is {rack.task('web')['state']}, and its log ends with {log}"


main_with_rack(body)
