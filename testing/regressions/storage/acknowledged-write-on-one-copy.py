#!/usr/bin/python3
# id: storage-11
"""A blade acknowledges a write to part of a page that it could not apply, and nothing repairs the page.

A bit has flipped in the copy that does not serve reads. The client then writes all eight sectors of that page, 512 bytes
at a time, flushes, and reads it back. After that the only fault is the other blade's death, and the flushed page is gone.
CONTROL=1 writes the page in one command."""

import time

from harness import CONTROL, PAGE, SetUpFailed, say
from regressions.storage.area import check, fill, main_with_rack, page


def test(rack):
    rack.up(storage=2)
    rack.fw("volume", "create", "v", "--size", "16MiB")
    disk = rack.open("v")
    fill(disk, 0, 256)
    disk.flush()
    # A read of a damaged page shows whether r0-disk0 is the one that serves reads.
    rack.flip_page("r0-disk0", 1)
    check(disk, 1, 1)
    time.sleep(0.5)
    reader, other = ["r0-disk0", "r0-disk1"][:: 1 if rack.scrub()[1]["repaired"] == 0 else -1]
    time.sleep(1.5)
    rack.flip_page(other, 77)
    size = PAGE if CONTROL else 512
    for at in range(0, PAGE, size):
        disk.pwrite(page(77, 1)[at : at + size], 77 * PAGE + at)
    disk.flush()
    if check(disk, 77, 1, 1) != ([], []):
        raise SetUpFailed("the page does not read back")
    time.sleep(2)
    say("written and flushed; the volume is", rack.volume("v")["state"])
    rack.kill(reader)
    failed, wrong = check(disk, 77, 1, 1)
    return bool(
        failed or wrong
    ), f"after one blade's death, flushed pages that cannot be read: {failed}; wrong: {wrong}"


main_with_rack(test)
