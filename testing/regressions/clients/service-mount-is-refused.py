#!/usr/bin/python3
# id: mounts-4
# variants: MODE=dot
"""A mount that is a service does not come back once its caller's TMPDIR is gone.

MODE=dot: it is mounted on `.`, and the command fails. CONTROL=1 does neither."""

import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, sh, wait
from regressions.clients.area import main_with_rack


def body(rack):
    mode = None if CONTROL else os.environ.get("MODE", "tmp")
    rack.up()
    Path("fate.toml").write_text("[class.service]\nrestart = true\n")
    rack.fw("fate", "apply", "fate.toml")
    rack.fw("volume", "create", "data", "--size", "32MiB")
    sh("mkdir", "m", "tmp")
    mount = ["volume", "mount", "data", "." if mode == "dot" else rack.path("m"), "--name", "m", "--fate", "service"]
    done = rack.fw(*mount, cwd="m", env=os.environ | {"TMPDIR": rack.path("tmp")}, check=False)
    if done.returncode:
        return True, done.stderr.strip()
    if mode == "tmp":
        os.rmdir("tmp")
    first = rack.task("m")
    os.kill(first["pid"], 9)
    back = wait(lambda: rack.task("m")["id"] != first["id"] and sh("sync", "m", check=False).returncode == 0, 15)
    return not back, "it came back" if back else rack.fw("logs", "m").stdout.splitlines()[-1]


main_with_rack(body)
