"""A write while a disk cannot read the page's index leaf costs none of the leaf's other pages.

Ten seconds later, with sound disks, the mirror crashes. With MODE=shared both blades are on that disk, and none crashes.
MODE=idle writes nothing during the fault. CONTROL=1 leaves the disk sound.
"""
# id: disk-9 at 27a980e6
# variants: MODE=shared

import time

from bad_disks import DiskRack, fill, lost, page
from harness import CONTROL, MODE, PAGE, main, own_mounts, wait
from harness.disks import connect, write

PAGES, LEAF_PAGES, FIRST_SLOT = 1024, 512, 4098
FAILING = ["r0-disk0", "r0-disk1"] if MODE == "shared" else ["r0-disk0"]


def test():
    with DiskRack("--memory", 2, "--storage", 2) as rack:
        rack("volume", "create", "v", "--size", "16MiB")
        disk = connect(rack.export("v")[0])
        fill(disk, PAGES)
        disk.flush()
        rack("scrub")
        rack.give_disks(*FAILING)
        disk = connect(rack.export("v", "--name", "again")[0])
        for blade in FAILING:
            rack.drop_cache(blade)
            rack.tell(blade, "reads 0 0" if CONTROL else f"reads {FIRST_SLOT} {1 << 40}")
        began = time.monotonic()
        for number in [] if MODE == "idle" else range(0, PAGES, LEAF_PAGES):
            write(disk, page(number), number * PAGE, flush=True)
        for blade in FAILING:
            rack.tell(blade, "reads 0 0")
        fault = time.monotonic() - began
        time.sleep(10)
        wait(lambda: rack.volume("v")["state"] == "healthy", 20)
        state = rack.volume("v")["state"]
        if MODE != "shared":
            rack.kill("r0-disk1")
        gone = lost(disk, PAGES)
        return gone, f"10 s after a fault of {fault:.2f} s the volume was {state}; then {gone} of {PAGES} flushed pages cannot be read"


own_mounts()
main(test)
