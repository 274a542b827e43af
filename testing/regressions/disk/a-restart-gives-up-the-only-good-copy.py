"""`restart` of a DRAM blade that cannot be drained first reads the copy on disk, and repairs it or refuses.

One bit has flipped in a disk-memory blade's file, and an ordinary mirrored region has nowhere to go. With MODE=reads the disk fails every
read, and with MODE=hang it hangs for 30 s. MODE=alone has no ordinary region, so the drain works. CONTROL=1 flips nothing.
"""
# id: disk-1 at 27a980e6
# variants: MODE=reads MODE=hang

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
