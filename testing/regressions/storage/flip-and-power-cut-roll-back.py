#!/usr/bin/python3
# id: storage-K12
"""Known bug K12. A power cut drops the unsynced seal, and a bit has flipped in one page of the last flush. The whole
flush is then undone with no error. The mirror is down and has been dropped, so this is the only copy.
CONTROL=1 lets the seal survive: the flipped page then gives an error, and the others are right."""

from harness import CONTROL
from regressions.storage.area import check, fill, main_with_rack


def test(rack):
    rack.up(storage=2, disks=rack.fault_disk)
    rack.fw("volume", "create", "v", "--size", "16MiB")
    disk = rack.open("v")
    rack.kill("r0-disk1")
    for version in (0, 1):
        fill(disk, 0, 16, version)
        disk.flush()
    rack.kill(*rack.names())
    rack.tell("r0-disk0", f"cut {100 if CONTROL else 0} 1")
    rack.flip_page("r0-disk0", 7, 1)
    rack.up_again()
    rack.wait(lambda: rack.volume("v")["state"] == "healthy", 15)
    failed, wrong = check(rack.open("v"), 0, 16, 1)
    return bool(wrong), f"of 16 flushed pages, {len(wrong)} have old contents and {len(failed)} give an error"


main_with_rack(test)
