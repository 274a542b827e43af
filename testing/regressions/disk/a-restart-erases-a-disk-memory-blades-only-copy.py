"""`restart` must not erase the only copy of pages, which a disk-memory blade could not read for a while.

Promise: `restart` refuses a step that would lose a page (docs/cluster.md), as `drain` does in the same state.

A region's DRAM blade crashes while its mirror's disk fails all reads, so the new DRAM copy gets no page. The mirror is then restarted,
and its disk is sound again. In MODE=sound that comes before the restart, which must then beat the next recheck. CONTROL=1 restarts nothing."""

import time

from bad_disks import EVERYTHING, LEAN, DiskRack, fill, lost
from harness import CONTROL, MODE, main, own_mounts, until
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
        if MODE == "sound":
            # The rack looks again after pauses that double.
            time.sleep(10)
            rack.tell(MIRROR, "reads 0 0")
        step = rack.attempt(*["status"] if CONTROL else ["restart", MIRROR])
        rack.tell(MIRROR, "reads 0 0")
        time.sleep(1)
        gone = lost(disk, PAGES)
        return gone, f"the step exited with {step.returncode}, and with a sound disk {gone} of {PAGES} pages cannot be read"


own_mounts()
main(test)
