#!/usr/bin/python3
"""Three volumes are mounted inside each other. A service works in the middle one, and saves to the innermost by a
relative path. The outermost mount is killed and restarts. The service runs on, but its synced files now land beneath
the innermost mount. With MODE=getcwd, the service just asks for its working folder, which fails from then on.
CONTROL=1 kills nothing."""

# variants: MODE=getcwd MOUNTS=private

import os
import signal
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from clients_common import *

PROGRAM = """
import os, sys, time
while True:
    name = str(time.time_ns())
    try:
        if sys.argv[2] == "getcwd":
            os.getcwd()
        with open("inner/" + name, "w") as file:
            os.fsync(file.fileno())
    except OSError:
        name = "error"
    with open(sys.argv[1], "a") as record:
        print(name, file=record)
    time.sleep(0.05)
"""


def body(rack):
    if os.environ.get("MOUNTS") == "private":
        sh("mount", "--make-rprivate", "/")  # Within this script's own namespace.
    rack.up()
    Path("fate.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
    rack.fw("fate", "apply", "fate.toml")
    for name, path in ("outer", "m"), ("middle", "m/middle"), ("inner", "m/middle/inner"):
        rack.fw("volume", "create", name, "--size", "32MiB")
        rack.mount(name, rack.path(path), name, "--fate", "service")
        sh("sync", "--file-system", path)
    record, mode = Path(rack.path("record")), os.environ.get("MODE", "save")
    record.touch()
    start = "run", "--detach", "--name", "writer", "--fate", "service", "--local", "64MiB", "--"
    rack.fw(*start, sys.executable, "-c", PROGRAM, record, mode, cwd="m/middle")

    def await_more():
        count = len(record.read_text().split())
        until(lambda: len(record.read_text().split()) >= count + 10, 30, "the service to go on")

    await_more()
    if not CONTROL:
        device = disk_of("m")
        os.kill(rack.task("outer")["pid"], signal.SIGKILL)
        until(lambda: is_replaced("m", device), 30, "the outer mount to be replaced")
    await_more()
    names = record.read_text().split()
    if mode == "getcwd":
        return names[-5:] == ["error"] * 5, f"{names.count('error')} of {len(names)} rounds failed"
    lost = set(names) - {"error"} - set(os.listdir("m/middle/inner"))
    return bool(lost), f"{len(lost)} of {len(names)} synced files are not on the volume"


main(body)
