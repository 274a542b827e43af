"""A flush survives one storage blade's crash (promise 2), and `healthy` means that every page has all its copies (docs/operations.md).

Part of r0-disk0's disk fails its reads for a moment, soon after `up`, and then has all its data again. Meanwhile a client writes one whole
page in each 2 MiB of a volume. The blade cannot read those index leaves, so it writes new ones in which every other page is lost, and frees
the old ones. It tells the switch nothing, so nothing is repaired, and the volume stays `healthy`. Ten seconds later, with sound disks,
r0-disk1 crashes, and nearly all of the volume's flushed pages give errors.

Cause (read): `Index::fill` (crates/host/disk/src/index.rs:419) takes a leaf that it cannot load for lost, and retires its slots. The two
copies of a leaf are written near each other (`store_leaves`), so one bad stretch of a disk takes both. The fix of storage-15 covers only a
disk whose first three blocks fail too (`is_readable`, crates/host/disk/src/medium.rs).

CONTROL=1 leaves the disk sound. MODE=idle has the same fault, and no writes during it.
With MODE=shared both blades are on that disk, as after a plain `up`. The pages are then lost for good, with no crash at all.
"""
# id: disk-9 at 27a980e6
# expected to fail: Two writes cost a copy 1,022 other flushed pages, under `healthy`. If both blades share the disk, as after a plain `up`, they are lost with no crash.
# loss: lost data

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
