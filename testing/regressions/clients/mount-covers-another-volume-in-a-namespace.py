#!/usr/bin/python3
# id: third-1
# variants: MODE=mount
"""A program's namespace has the volume `test` bound on the path where the host has `live`, as systemd's BindPaths does.

The mount of `live` fails and is replaced, or with MODE=mount is first made. The program then reads and overwrites the
files of `live`, although its own volume never failed. CONTROL=1 leaves the host's mounts alone."""

import os
import signal
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, SetUpFailed, sh, until
from regressions.clients.area import main_with_rack

PROGRAM = "mount --bind test live; echo; read go; cat live/file; echo scribble > live/file"


def body(rack):
    is_first = os.environ.get("MODE") == "mount"
    rack.up()
    for name in "live", "test":
        rack.fw("volume", "create", name, "--size", "32MiB")
        rack.mount(name, name, name)
        sh("sh", "-ec", f"echo {name} > {name}/file; sync -f {name}")
    if is_first:
        rack.fw("stop", "live")
    argv = "unshare", "--mount", "--propagation", "slave", "sh", "-ec", PROGRAM
    program = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    if not program.stdout.readline():
        raise SetUpFailed("the bind failed")
    if not CONTROL:
        if not is_first:
            os.kill(rack.task("live")["pid"], signal.SIGKILL)
            until("the failure", lambda: rack.task("live")["state"] == "failed", 10)
        until("the new mount", lambda: rack.fw("volume", "mount", "live", "live", check=False).returncode == 0, 20)
    seen = program.communicate("\n", timeout=20)[0].strip()
    kept = {name: Path(name, "file").read_text().strip() for name in ("live", "test") if Path(name, "file").exists()}
    return seen != "test" or kept["test"] != "scribble", f"the program read {seen!r}, and the volumes hold {kept}"


main_with_rack(body)
