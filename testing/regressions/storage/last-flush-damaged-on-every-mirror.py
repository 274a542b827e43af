#!/usr/bin/python3
# id: storage-K12b
"""A power cut drops whatever is unsynced, and each mirror has a flipped bit in another page of the last flush. Both take
that flush for a torn write, and it is undone with no error. CONTROL=1 flips a bit on one mirror only."""

from harness import CONTROL
from regressions.storage.area import check, fill, main_with_rack

DISKS = ["r0-disk0", "r0-disk1"]


def test(rack):
    rack.up(storage=2, disks=rack.fault_disk)
    rack.fw("volume", "create", "v", "--size", "16MiB")
    disk = rack.open("v")
    for version in (0, 1):
        fill(disk, 0, 16, version)
        disk.flush()
    rack.kill(*rack.names())
    for part in DISKS:
        rack.tell(part, "cut 0 1")
    for number, part in enumerate(DISKS[: 1 if CONTROL else 2]):
        rack.flip_page(part, 7 + number, 1)
    rack.up_again()
    rack.healthy("v")
    failed, wrong = check(rack.open("v"), 0, 16, 1)
    return bool(failed or wrong), f"of 16 flushed pages, {len(wrong)} have old contents and {len(failed)} give an error"


main_with_rack(test)
