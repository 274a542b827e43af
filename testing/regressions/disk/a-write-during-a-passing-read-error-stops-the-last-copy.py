"""A passing read error on a disk-memory blade must not cost the pages that only it holds.

Promise: an acknowledged write "survives any single memory blade crash", and `second_copy = "disk"` keeps the same promises
(docs/memory.md).

A region's DRAM blade crashes while its mirror's disk fails all reads, so the new DRAM copy gets no page. One page is overwritten, and the
disk is sound again a few seconds later. CONTROL=1 overwrites nothing."""

import time

from bad_disks import EVERYTHING, LEAN, DiskRack, fill, lost, page
from harness import CONTROL, main, own_mounts, until, wait
from harness.disks import connect

PAGES, MIRROR = 256, "r0-memdisk0"


def test():
    with DiskRack("--memory", 2, "--disk-memory", 1, "--storage", 0) as rack:
        rack.give_disks(MIRROR)
        rack.spec(LEAN)
        rack("region", "create", "r", "--size", "4MiB", "--fate", "lean", "--on", f"r0-mem0,{MIRROR}")
        disk = connect(rack.export("r")[0])
        fill(disk, PAGES)
        rack("scrub"), rack.drop_cache(MIRROR)
        rack.tell(MIRROR, f"reads {EVERYTHING}")
        rack.kill("r0-mem0")
        until("a new DRAM copy", lambda: rack.part("r0-mem1")["groups"] and not rack.status()["racks"][0]["rebuilding_groups"], 60)
        if not CONTROL:
            disk.pwrite(page(0), 0)
        has_stopped = wait(lambda: not rack.pid(MIRROR), 6)
        rack.tell(MIRROR, "reads 0 0")
        time.sleep(1)
        gone = lost(disk, PAGES)
        return gone, f"the mirror has {'' if has_stopped else 'not '}stopped, and with a sound disk {gone} of {PAGES} pages cannot be read"


own_mounts()
main(test)
