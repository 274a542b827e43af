#!/usr/bin/python3
# id: copies-4
"""K12 during a rebuild. The half-built target counts as a mirror, so the only whole copy's flush is not sealed. After a
power cut and one flipped bit, the whole flush is undone with no error.

CONTROL=1 has no blade to rebuild on. The flipped page then gives an error, and the others are right."""

from harness import CONTROL, SetUpFailed
from regressions.storage.area import check, fill, main_with_rack


def test(rack):
    rack.up(storage=2 if CONTROL else 3, disks=rack.fault_disk)
    rack.spec('[class.slow]\nrebuild_rate = "1MiB"\n')  # stands in for a large volume
    rack.fw("volume", "create", "v", "--size", "64MiB", "--fate", "slow", "--on", "r0-disk0,r0-disk1")
    disk = rack.open("v")
    fill(disk, 0, 8192)
    disk.flush()
    rack.kill("r0-disk1")
    if not CONTROL and not rack.wait(lambda: rack.volume("v")["extents"][0]["rebuilt_pages"] > 0):
        raise SetUpFailed("no rebuild started")
    for version in (1, 2):
        fill(disk, 0, 16, version)
        disk.flush()
    rack.kill(*rack.names())
    rack.tell("r0-disk0", "cut 0 1")
    rack.flip_page("r0-disk0", 7, 2)
    rack.up_again()
    failed, wrong = check(rack.open("v"), 0, 16, 2)
    return bool(wrong), f"of 16 flushed pages, {len(wrong)} have old contents and {len(failed)} give an error"


main_with_rack(test)
