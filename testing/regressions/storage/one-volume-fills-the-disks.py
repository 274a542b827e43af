#!/usr/bin/python3
# id: storage-K22
"""One volume fills the blades' disks, and both blades exit, so every other volume on them is out of reach too.

CONTROL=1 stops writing before the disks are full."""

import time

import nbd
from harness import CONTROL, PAGE, say
from regressions.storage.area import main_with_rack, pages

DISKS = ["r0-disk0", "r0-disk1"]


def test(rack):
    rack.up(storage=2, disks=lambda part: rack.own_disk(part, 64))
    rack.fw("volume", "create", "scratch", "--size", "400MiB")
    scratch, at = rack.open("scratch"), 0
    try:
        while all(map(rack.pid, DISKS)) and not (CONTROL and at > 2000):
            cookie, at = scratch.aio_pwrite(pages(at, 64), at * PAGE), at + 64
            while all(map(rack.pid, DISKS)) and not scratch.aio_command_completed(cookie):
                scratch.poll(100)
    except nbd.Error as error:
        say("a write was refused:", error)
    time.sleep(1)
    stopped = [part for part in DISKS if not rack.pid(part)]
    rack.kill(*rack.names())
    return bool(stopped), f"after {at} pages, the blades that have stopped are {stopped}"


main_with_rack(test)
