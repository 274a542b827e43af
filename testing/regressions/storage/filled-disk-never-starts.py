#!/usr/bin/python3
# id: storage-10
"""A blade that has filled a disk of its own can never start again, so every volume on it is out of reach for good.

Each blade has its own 100 MiB ext4 disk, which holds nothing else. One volume is written until the blades exit. The
manual says "make room". The only thing to delete is that volume, but its room is freed by a running blade, and a start
needs room for a checkpoint. CONTROL=1 stops writing before the disks are full, and kills the blades instead."""

import time

import nbd
from harness import CONTROL, PAGE, say
from regressions.storage.area import check, fill, main_with_rack, pages

DISKS = ["r0-disk0", "r0-disk1"]


def test(rack):
    rack.up(storage=2, disks=lambda part: rack.own_disk(part, 100))
    rack.fw("volume", "create", "precious", "--size", "16MiB")
    rack.fw("volume", "create", "scratch", "--size", "400MiB")
    disk = rack.open("precious")
    fill(disk, 0, 1024)
    disk.flush()
    rack.fw("stop", rack.last_export)
    scratch, at = rack.open("scratch"), 0
    try:
        while all(map(rack.pid, DISKS)) and not (CONTROL and at > 15_000):
            cookie, at = scratch.aio_pwrite(pages(at, 64), at * PAGE), at + 64
            while all(map(rack.pid, DISKS)) and not scratch.aio_command_completed(cookie):
                scratch.poll(100)
    except nbd.Error as error:
        say("a write was refused:", error)
    time.sleep(1)
    say(f"after {at} pages the blades are", [rack.part(part)["state"] for part in DISKS])
    rack.kill(*DISKS)
    rack.fw("declare-dead", "r0-proc0")  # ends the export at once
    rack.wait(lambda: not rack.fw("volume", "delete", "scratch").returncode)
    say("volumes:", [volume["name"] for volume in rack.status()["volumes"]])
    for _ in range(3):
        errors = [rack.start(part, check=False).stderr.strip() for part in DISKS if not rack.pid(part)]
        time.sleep(1)
    if not rack.wait(lambda: rack.volume("precious")["state"] != "unavailable", 10):
        return True, f"the other volume is unavailable; {errors}"
    failed, wrong = check(rack.open("precious"), 0, 1024)
    return bool(failed or wrong), f"unreadable: {len(failed)}; wrong: {len(wrong)}"


main_with_rack(test)
