#!/usr/bin/python3
# id: storage-2
"""A page's repair is never synced, and a client's flush does not sync it either.

A bit flips on r0-disk0. `scrub` repairs it, and a second `scrub` finds nothing. The client flushes. Some seconds later
every part is killed at once, as by a power cut, and the rack comes up `healthy`. Then r0-disk1 is lost, which is the
only fault at that time. The page is unreadable, because the crash undid the repair.

CONTROL=1 writes one unrelated page before the flush, which happens to sync the repair."""

import os
import time

from harness import CONTROL, PAGE, SetUpFailed, say
from regressions.storage.area import check, fill, main_with_rack


def test(rack):
    rack.up(storage=2)
    rack.fw("volume", "create", "v", "--size", "16MiB")
    disk = rack.open("v")
    fill(disk, 0, 1024)
    disk.flush()
    rack.flip_page("r0-disk0", 77)
    first, second = rack.scrub(), rack.scrub()
    say("scrub:", first, "\n         again:", second)
    if first[1]["repaired"] != 1 or second[1]["repaired"] != 0:
        raise SetUpFailed("scrub did not repair the page")
    if CONTROL:
        fill(disk, 2000, 1)
    disk.flush()
    time.sleep(float(os.environ.get("WAIT", "5")))
    rack.kill(*rack.names())
    rack.up_again()
    rack.healthy("v")
    disk = rack.open("v")
    disk.pread(PAGE, 0)
    rack.healthy("v")
    rack.kill("r0-disk1")
    failed, wrong = check(disk, 0, 1024)
    return bool(
        failed or wrong
    ), f"after one blade's death, flushed pages that cannot be read: {failed}; wrong: {wrong}"


main_with_rack(test)
