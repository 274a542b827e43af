"""`restart` refuses a step that would end a task or lose a page (docs/cluster.md, O6), and `second_copy = "disk"` keeps the same
promises as two copies in DRAM (docs/memory.md).

The rack is the one that docs/memory.md advises, with two blades of each sort. One bit has flipped in a disk-memory blade's file.
The region's copy in DRAM is sound, and the other DRAM blade has room for it. `restart --all` exits with 0, and the page is gone for good.
All it takes is one ordinary mirrored region in the same rack. That has nowhere to go, so the drain is refused as a whole, and
`restart` stops the DRAM blade with nothing moved.

Cause (read, and confirmed by MODE=alone): `hand_over` (crates/fatewire/src/launch/restart.rs:172) falls back from a refused drain to
`spare::check`, which only counts copies (spare.rs:144). Nothing reads the disk's copy before the other one is given up.

CONTROL=1 flips nothing. MODE=alone has no ordinary region, so the drain works, and nothing is lost.
MODE=reads has a disk that fails every read, and loses every page. With MODE=hang the disk hangs for 30 s. Its blade is declared dead,
the region is `lost` and its export ends, and `restart` still exits with 0.
"""
# id: disk-1 at 27a980e6
# expected to fail: `restart` exits with 0, and loses a page. If the disk fails its reads or hangs, it loses the region.
# loss: lost data

import time

from bad_disks import EVERYTHING, LEAN, DiskRack, fill, lost
from harness import CONTROL, MODE, PAGE, main, need, own_mounts
from harness.disks import connect

DISK, PAGES = "r0-memdisk0", 1024
FAULTS = {"reads": f"reads {EVERYTHING}", "hang": "hang 30"}


def test():
    with DiskRack("--memory", 2, "--disk-memory", 2, "--storage", 0) as rack:
        if MODE in FAULTS:
            rack.give_disks(DISK)
        rack.spec(LEAN)
        rack("region", "create", "r", "--size", "8MiB", "--fate", "lean", "--on", f"r0-mem0,{DISK}")
        if MODE != "alone":
            rack("region", "create", "ordinary", "--size", "1MiB")
        disk = connect(rack.export("r")[0])
        fill(disk, PAGES)
        time.sleep(1)
        if not CONTROL:
            rack.tell(DISK, FAULTS[MODE]) if MODE in FAULTS else rack.flip(DISK, 100 * PAGE + 7)
        need(not lost(disk, PAGES), "pages were lost before the restart")
        restart = rack.attempt("restart", "r0-mem0") if MODE in FAULTS else rack.attempt("restart", "--all")
        gone, state = lost(disk, PAGES), rack.region("r")["state"]
        return gone, f"`restart` exited with {restart.returncode}, the region is {state}, and {gone} of {PAGES} acknowledged pages cannot be read"


own_mounts()
main(test)
