#!/usr/bin/python3
# id: keep-5
"""The cluster's folder is on one disk, as after a plain `up`. One volume is written until its writes are refused.

The blades have left no room for the logs, so every controller replica exits within a few commands, and the volume can
no longer be deleted. CONTROL=1 stops writing before the disk is full.
"""

import os

import nbd
from harness import CONTROL, PAGE, say
from regressions.storage.area import main_with_rack, pages, sh


def test(rack):
    image, disk = rack.path("disk.img"), rack.path("disk")
    os.mkdir(disk)
    sh("truncate", "--size", "300M", image)
    sh("mkfs.ext4", "-q", "-m", "0", "-b", "4096", image)
    sh("mount", "-o", "loop", image, disk)
    rack.use_folder(disk + "/r")
    rack.up(storage=2)
    rack.fw("volume", "create", "scratch", "--size", "1GiB")
    rack.healthy("scratch")
    handle, at = rack.open("scratch"), 0
    try:
        while not (CONTROL and at > 2000):
            handle.pwrite(pages(at, 64), at * PAGE)
            at += 64
    except nbd.Error as error:
        say("a write was refused:", error)
    handle.shutdown()
    rack.fw("stop", rack.last_export, check=False)
    for commands in range(200):
        if rack.fw("region", "create", f"r{commands}", "--size", "1MiB", check=False).returncode:
            break
    stopped = [name for name in rack.names() if not rack.pid(name)]
    deleted = rack.fw("volume", "delete", "scratch", check=False)
    rack.kill(*rack.names())
    return bool(stopped), f"after {commands} commands, {stopped} have stopped; `volume delete` says {deleted.stderr!r}"


main_with_rack(test)
