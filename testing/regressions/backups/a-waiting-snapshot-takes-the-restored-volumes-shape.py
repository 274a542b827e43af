# id: backup-1 at 0ef09670
"""A snapshot that is still on order when `restore` replaces its volume has all of the volume, or is not made.

Both blades of a volume are down, so `volume snapshot` waits, and is interrupted. The operator restores the backup, and
later starts the blades. The volume had been resized.
MODE=after (the default): it grew after the backup. MODE=before: it grew before the backup.
CONTROL=1 restores nothing.
"""
# variants: MODE=before

import os

from harness import CONTROL, PAGE
from harness.disks import read
from regressions.storage.area import fill, main_with_rack, page

GROWS_FIRST = os.environ.get("MODE") == "before"
OWN, SPARE = ["r0-disk0", "r0-disk1"], ["r0-disk2", "r0-disk3"]


def test(rack):
    def write(count, version):
        disk = rack.open("data")
        fill(disk, 0, count, version)
        disk.flush()
        disk.shutdown()
        rack("stop", rack.last_export)

    def grow():
        # The drains only keep the new extent on the same two blades.
        for blade in SPARE:
            rack("drain", blade)
        rack("volume", "resize", "data", "--size", "8MiB")
        for blade in SPARE:
            rack("undrain", blade)

    rack.up(storage=4)
    rack("volume", "create", "data", "--size", "4MiB", "--on", ",".join(OWN))
    if GROWS_FIRST:
        grow()
    saved_pages = 2048 if GROWS_FIRST else 1024
    write(saved_pages, 1)
    rack("backup", rack.path("saved"))
    grow()
    write(2048, 2)

    rack.kill(*OWN)
    rack.wait(lambda: rack.volume("data")["state"] == "unavailable")
    rack.attempt("volume", "snapshot", "data@x", timeout=2)
    if not CONTROL:
        rack.attempt("restore", rack.path("saved"))
    rack.start(*OWN)
    if not rack.wait(lambda: rack.volume("data@x")["state"] == "healthy", 15):
        return False, "the order was dropped"

    disk = rack.open("data@x")
    count = disk.get_size() // PAGE
    first, last = (read(disk, PAGE, number * PAGE, 40) for number in (0, count - 1))
    if any((count, first, last) == (n, page(0, v), page(n - 1, v)) for n, v in ((2048, 2), (saved_pages, 1))):
        return False, "the snapshot is the whole of one of the two volumes"
    deaths = [str(it) for it in rack.events() if "switch" in str(it) and "died" in str(it)]
    return True, (
        f"the healthy snapshot starts like the replaced volume of 2048 pages, and has {count}; "
        f"its last page reads as {last and last[:25]}; switches that died: {deaths}"
    )


main_with_rack(test, 170)
