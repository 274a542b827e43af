#!/usr/bin/python3
# variants: MODE=unrecorded
"""After `down` and `up`, a mount inside another comes back first, and the outer one is then refused at every start.
If the two come back together, the outer one hides the inner one instead, under "healthy".

Both are services. The inner one was given the path of a symbolic link of root's, which leads into the outer one.
EARLIER=BINARY has an earlier release make the folder instead, with plain paths (volumes-2).
MODE=unrecorded needs no such binary: it deletes the services' records of their folders, which that release lacks.
CONTROL=1 uses plain paths and one release."""

import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
import clients_common
from clients_common import *

PAIRS = 4
EARLIER = None if CONTROL else os.environ.get("EARLIER")


def body(rack):
    clients_common.FW = EARLIER or FW
    rack.up()
    Path("fate.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
    rack.fw("fate", "apply", "fate.toml")
    files = {}
    for n in range(PAIRS):
        os.symlink(rack.path(f"m{n}/in"), f"link{n}")
        for name, path in (f"outer{n}", f"m{n}"), (f"inner{n}", f"m{n}/in" if CONTROL or EARLIER else f"link{n}"):
            rack.fw("volume", "create", name, "--size", "32MiB")
            rack.mount(name, rack.path(path), name, "--fate", "service")
            files[name] = Path(path, name)
            files[name].write_text("precious")
            os.makedirs(f"m{n}/in", exist_ok=True)
    missing = lambda: [name for name, file in files.items() if not os.path.exists(file)]
    for _ in range(3):
        rack.fw("down")
        if os.environ.get("MODE") == "unrecorded" and not CONTROL:
            locks = list(Path(rack.dir).glob("logs/tasks/*/*/*/lock"))
            assert len(locks) == len(files), locks
            for lock in locks:
                lock.unlink()
        clients_common.FW = FW
        rack.up_again()
        if not until(lambda: not missing(), 20):
            gone = missing()
            said = [rack.fw("status", check=False).stdout.partition("\n")[0]]
            said += [line for name in gone for line in rack.fw("logs", name).stdout.splitlines()[-1:]]
            return bool(gone), f"20 s after `up`, the files of {gone} are not there: {said}"
    return False, "every mount came back three times"


main(body)
