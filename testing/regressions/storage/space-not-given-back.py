#!/usr/bin/python3
# id: storage-7
# variants: HOW=gradual
"""A blade's disk use must be at most 1.5 times the pages written, plus about 200 MiB. After a deletion it is far more.

HOW=delete (default): two volumes are written at the same time, 63 pages to one for each page to the other, and the
larger is deleted. HOW=gradual: one volume is trimmed from its start to its end, 8 MiB at a time, until it is empty.
CONTROL=1 writes the volumes one after the other, or trims in one command."""

import os
import time

from harness import CONTROL, MIB, PAGE
from harness.disks import connect
from regressions.storage.area import fill, main_with_rack

GRADUAL = os.environ.get("HOW") == "gradual"
RUNS = 4096  # of 64 pages: 1 GiB


def test(rack):
    rack.up(storage=1)
    rack.fw("volume", "create", "big", "--size", "1GiB", "--fate", "unmirrored")
    rack.fw("volume", "create", "small", "--size", "16MiB", "--fate", "unmirrored")
    big, small = map(connect, rack.export("big", "small"))
    data = b"x" * (63 * PAGE)
    for run in range(RUNS):
        big.pwrite(data, run * 63 * PAGE)
        if not (GRADUAL or CONTROL):
            fill(small, run, 1)
    if GRADUAL or CONTROL:
        fill(small, 0, RUNS)
    big.flush(), small.flush()
    if GRADUAL:
        step = 1024 * MIB if CONTROL else 8 * MIB
        for at in range(0, 1024 * MIB, step):
            big.trim(step, at)
    rack.fw("stop", rack.last_export)
    rack.fw("volume", "delete", "big")
    time.sleep(2)
    rack.fw("down")  # each start takes a checkpoint
    rack.up_again()
    rack.healthy("small")
    used = lambda: os.stat(rack.folder("r0-disk0") / "pages").st_blocks * 512 / MIB
    bound = 1.5 * RUNS * PAGE / MIB + 200
    rack.wait(lambda: used() <= bound, 10)
    return (
        used() > 1.25 * bound,
        f"16 MiB of pages are left, so the bound is {bound:.0f} MiB; the blade uses {used():.0f} MiB",
    )


main_with_rack(test)
