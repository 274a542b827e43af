#!/usr/bin/python3
# id: storage-13
# variants: DRAIN=bad
"""A move copies "corrupt" from a failing disk, although the other member has the page, and then erases that member.

The only fault is that one blade's disk fails its reads. Every page is still answered from the mirror. The operator then
drains a blade, while a client writes and flushes one page. The rebuild mends its source and exports the chunk once more, and passes on whatever is still corrupt.

DRAIN=good (default): the healthy blade is drained, and flushed pages are lost at once.
DRAIN=bad: the failing blade is drained, as the manual advises. The volume is `healthy`, and one death then loses pages.
Which member is the source is the rack's choice, so there are two volumes, with their members in either order.
With FAULTFS_CACHED=1 the kernel's cache often answers the second export, so fewer pages are lost, and not in every run.
CONTROL=1 has no failing disk."""

import os
import subprocess
import time

from harness import CONTROL, FATEWIRE, SetUpFailed, say
from harness.disks import connect
from regressions.storage.area import check, fill, main_with_rack

BAD = os.environ.get("DRAIN") == "bad"


def test(rack):
    rack.up(storage=3, disks=rack.fault_disk)
    rack.fw("volume", "create", "v", "--size", "16MiB", "--on", "r0-disk0,r0-disk1")
    rack.fw("volume", "create", "w", "--size", "16MiB", "--on", "r0-disk1,r0-disk0")
    disks = list(map(connect, rack.export("v", "w")))
    for disk in disks:
        fill(disk, 0, 4096)
        disk.flush()
    rack.scrub()
    if not CONTROL:
        rack.tell("r0-disk0", "reads 0")
    if any(any(check(disk, 0, 4096)) for disk in disks):
        raise SetUpFailed("pages are lost before the drain")
    time.sleep(2)
    with open(rack.folder("r0-disk0") / "pages", "rb") as file:  # the pages are cold
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    drain = subprocess.Popen([FATEWIRE, "drain", "r0-disk0" if BAD else "r0-disk1"], env=rack.env)
    while drain.poll() is None:  # the volumes stay in use
        for disk in disks:
            fill(disk, 4095, 1)
            disk.flush()
        time.sleep(0.003)
    if drain.returncode:
        say("the drain did not finish")
    say([(volume["name"], volume["state"], volume["blades"]) for volume in rack.status()["volumes"]])
    if BAD and not drain.returncode:
        rack.kill("r0-disk1")
    results = [check(disk, 0, 4096) for disk in disks]
    return any(
        map(any, results)
    ), f"flushed pages that cannot be read: {[len(it[0]) for it in results]}; wrong: {[len(it[1]) for it in results]}"


main_with_rack(test)
