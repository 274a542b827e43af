#!/usr/bin/python3
# id: keep-3
"""A blade's folder is swapped for a copy that was made while the blade ran. It should catch up from its mirror.

It refuses to start, and blames a healthy disk. CONTROL=1 makes no writes during the copy.
"""

import signal

from harness import CONTROL, MIB
from regressions.storage.area import check, main_with_rack, pages

PART = "r0-disk0"


def test(rack):
    rack.up(storage=2)
    rack.fw("volume", "create", "v", "--size", "64MiB")
    rack.healthy("v")
    handle, data = rack.open("v"), pages(0, 256)
    handle.pwrite(data, 0)
    handle.flush()
    with open(rack.folder(PART) / "pages", "rb", buffering=0) as file:
        copy = file.read(MIB)
        for _ in range(0 if CONTROL else 400):
            handle.pwrite(data, 0)
        handle.flush()
        copy += file.read()
    rack.kill(PART, sig=signal.SIGTERM)
    (rack.folder(PART) / "pages").write_bytes(copy)
    done = rack.start(PART, check=False)
    if done.returncode:
        return True, done.stderr.strip()
    rack.healthy("v")
    return check(handle, 0, 256) != ([], []), "the blade caught up"


main_with_rack(test)
