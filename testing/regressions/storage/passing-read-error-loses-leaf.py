#!/usr/bin/python3
# id: storage-15
"""A read error that passes costs 2 MiB of flushed pages for good, although nothing on the disk was damaged.

The blades' disk (on one host they share one) fails reads for a moment. One page is written meanwhile, and the write is
acknowledged. Each blade could not read that page's index leaf, replaced it with one whose pages are all lost, and stores that.
CONTROL=1 writes the page just after that moment."""

import time

from harness import CONTROL, MIB
from regressions.storage.area import check, fill, main_with_rack, page

DISKS = ["r0-disk0", "r0-disk1"]


def test(rack):
    rack.up(storage=2, disks=rack.fault_disk)
    rack.fw("volume", "create", "v", "--size", "16MiB")
    disk = rack.open("v")
    fill(disk, 0, 1024)
    disk.flush()
    for _ in range(2):  # so that the leaves are on disk and not in memory
        rack.fw("down")
        rack.up_again()
        rack.healthy("v")
    disk = rack.open("v")
    check(disk, 1000, 1)
    for part in DISKS:
        rack.tell(part, "reads 0")
    if not CONTROL:
        disk.aio_pwrite(page(0), 0)
        disk.poll(200)
    time.sleep(0.2)
    for part in DISKS:
        rack.tell(part, "reads -1")
    for part in DISKS:  # a blade may rightly have stopped
        rack.pid(part) or rack.start(part)
    fill(disk, 0, 1)
    for _ in range(20):  # ordinary use, 80 MiB of overwrites elsewhere, brings a checkpoint
        disk.pwrite(bytes(4 * MIB), 8 * MIB)
    disk.flush()
    rack.fw("down")
    rack.up_again()
    rack.healthy("v")
    failed, wrong = check(rack.open("v"), 0, 1024)
    return bool(
        failed or wrong
    ), f"the disks work again; {len(failed)} flushed pages cannot be read, and {len(wrong)} are wrong"


main_with_rack(test)
