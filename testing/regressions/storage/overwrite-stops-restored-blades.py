#!/usr/bin/python3
# id: keep-4
# variants: TIGHT=1
"""Both blades' files are restored sparsely, as by `cp -a`, onto disks that have room for all of them, and started.

Other files fill the disks later. Overwriting pages that hold zeros then stops both blades, where the write should
succeed or be refused. CONTROL=1 does not make the files sparse. With TIGHT=1 the disks have no room for the holes.
"""

import os
import shutil
import subprocess
import time

import nbd
from harness import CONTROL, MIB, PAGE, say
from regressions.storage.area import main_with_rack, pages, sh

DISKS, COUNT = ["r0-disk0", "r0-disk1"], 30 * 256


def test(rack):
    rack.up(storage=2, disks=lambda part: rack.own_disk(part, 100))
    rack.fw("volume", "create", "v", "--size", "64MiB")
    rack.healthy("v")
    handle = rack.open("v")
    for at in range(0, COUNT, 256):
        handle.pwrite(bytes(MIB), at * PAGE)
    handle.shutdown()
    rack.fw("down")
    for part in [] if CONTROL else DISKS:
        sh("fallocate", "--dig-holes", rack.folder(part) / "pages")
    for part in DISKS if os.environ.get("TIGHT") else []:
        sh("fallocate", "-l", str(shutil.disk_usage(rack.folder(part)).free - 15 * MIB), rack.folder(part) / "early")
    rack.up_again()
    rack.healthy("v")
    for part in DISKS:
        argv = ["dd", "if=/dev/zero", f"of={rack.folder(part)}/other", "bs=64k"]
        subprocess.run(argv, capture_output=True, check=False)
    time.sleep(1)
    handle, at = rack.open("v"), 0
    try:
        while at < COUNT and all(map(rack.pid, DISKS)):
            cookie, at = handle.aio_pwrite(pages(at, 64), at * PAGE), at + 64
            while all(map(rack.pid, DISKS)) and not handle.aio_command_completed(cookie):
                handle.poll(100)
    except nbd.Error as error:
        say("a write was refused:", error)
    time.sleep(1)
    stopped = [part for part in DISKS if not rack.pid(part)]
    rack.kill(*rack.names())
    return bool(stopped), f"after {at} of {COUNT} overwrites, the blades that have stopped are {stopped}"


main_with_rack(test)
