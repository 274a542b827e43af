#!/usr/bin/python3
# id: storage-3
# variants: WHERE=page
"""`scrub` checks what a blade has in memory, not what is on its disk, so it passes a damaged copy and repairs nothing.

Each blade has its own ext4 disk. A bit flips on r0-disk0's disk, beneath the file system. `scrub` exits 0. After `down`
and `up` the volume is `healthy`. Then r0-disk1 dies, and flushed pages cannot be read.

WHERE=leaf (default): the flip is in an index leaf, which the blade caches. WHERE=page: in a page, which the kernel caches.
CONTROL=1 runs the scrub after `down` and `up`, when the caches are empty."""

import os
import struct

from harness import CONTROL, PAGE, say
from regressions.storage.area import check, fill, main_with_rack, page

LEAF = os.environ.get("WHERE", "leaf") == "leaf"


def test(rack):
    images = {}
    rack.up(storage=2, disks=lambda part: images.update({part: rack.own_disk(part, 64)}))
    rack.fw("volume", "create", "v", "--size", "16MiB")
    disk = rack.open("v")
    fill(disk, 0, 1024)
    disk.flush()
    for _ in range(2):  # so that the index has been stored, and no journal record refers to the pages
        rack.fw("down")
        rack.up_again()
        rack.healthy("v")
    say("first scrub:", rack.scrub())
    needle = page(77)
    if LEAF:
        slot = rack.find("r0-disk0", page(0))[0] // PAGE
        at = rack.find("r0-disk0", struct.pack("<I", slot))[0]
        with open(rack.folder("r0-disk0") / "pages", "rb") as file:
            needle = os.pread(file.fileno(), PAGE, at)
    with open(images["r0-disk0"], "r+b", buffering=0) as image:
        at = image.read().index(needle) + 1000
        os.pwrite(image.fileno(), bytes([needle[1000] ^ 1]), at)
    if LEAF:  # leave only the blade's own cache
        with open(rack.folder("r0-disk0") / "pages", "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    if CONTROL:
        rack.fw("down")
        rack.up_again()
        rack.healthy("v")
    status, result = rack.scrub()
    say("scrub after the flip:", status, result)
    rack.fw("down")
    rack.up_again()
    rack.healthy("v")
    disk = rack.open("v")
    rack.kill("r0-disk1")
    failed, wrong = check(disk, 0, 1024)
    return bool(failed and status == 0 or wrong), (
        f"scrub exited {status} and repaired {result['repaired']}; after one blade's death "
        f"{len(failed)} flushed pages cannot be read, and {len(wrong)} are wrong"
    )


main_with_rack(test)
