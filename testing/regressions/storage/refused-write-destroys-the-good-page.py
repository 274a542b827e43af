#!/usr/bin/python3
# id: copies-5
"""A write that fails costs a flushed page, of which the mirror has a good image.

A bit flips in a page on r0-disk0, and r0-disk1 restarts. Meanwhile a write to one sector of that page is refused. It
has erased the page's checksum, so the catch-up replaces the good image on r0-disk1 with "corrupt".

CONTROL=1 leaves out that write, and writes to another page."""

import nbd
from harness import CONTROL, PAGE, say
from regressions.storage.area import check, fill, main_with_rack, page


def test(rack):
    rack.up(storage=2)
    rack.fw("volume", "create", "v", "--size", "16MiB")
    disk = rack.open("v")
    fill(disk, 0, 256)
    disk.flush()
    rack.flip_page("r0-disk0", 77)
    rack.kill("r0-disk1")
    number = 78 if CONTROL else 77
    try:
        disk.pwrite(page(number)[:512], number * PAGE)
    except nbd.Error as error:
        say("the write was refused:", error)
    rack.start("r0-disk1")
    rack.healthy("v")
    failed, wrong = check(disk, 0, 256)
    return bool(failed or wrong), f"flushed pages that cannot be read: {failed}; wrong: {wrong}"


main_with_rack(test)
