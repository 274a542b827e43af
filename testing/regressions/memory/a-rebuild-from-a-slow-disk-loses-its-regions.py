"""Regions with `second_copy = "disk"` survive the crash of their DRAM blade on an idle rack, though the disk is slow.

The disk-memory blade's disk is sound, and does 100 reads a second. Four spread regions were written in random order, and nobody
uses them when their DRAM blade is killed. CONTROL=1 has the same kill, and a disk with no limit.
"""

import os
import random
import time

from harness import CONTROL, PAGE, Rack, cgroup, main, need, sh, wait
from harness.disks import connect

PIPELINES, NAMES = 16, ["a", "b", "c", "d"]


def limit_reads(group, rack, rate):
    """A `rate` of None lifts the limit."""
    device = os.stat(rack.dir).st_dev
    block = f"/sys/dev/block/{os.major(device)}:{os.minor(device)}"
    need(os.path.exists(block), "the scratch folder is on no block device")
    disk = sh("cat", f"{block}/../dev" if os.path.exists(f"{block}/partition") else f"{block}/dev").stdout.strip()
    if (group / "io.max").exists():
        (group / "io.max").write_text(f"{disk} riops={rate or 'max'}")
    else:
        (group / "blkio.throttle.read_iops_device").write_text(f"{disk} {rate or 0}")


def test():
    shape = "--processors", 1, "--memory", 2, "--disk-memory", 1, "--storage", 0, "--pipelines", PIPELINES
    with cgroup("blkio") as group, Rack(*shape) as rack:
        rack.spec('[class.lean]\nextends = "mirrored"\nsecond_copy = "disk"\n')
        for name in NAMES:
            rack("region", "create", name, "--size", "64GiB", "--fate", "lean", "--spread", "--on", "r0-mem0")
        disks = [connect(uri) for uri in rack.export(*NAMES)]
        extents = range(0, disks[0].get_size(), disks[0].get_size() // PIPELINES)
        spots = [(disk, first + page * PAGE) for disk in disks for first in extents for page in range(256)]
        random.Random(1).shuffle(spots)
        for disk, offset in spots:
            disk.pwrite(b"x" * PAGE, offset)
        # The blade drops its cache by itself.
        time.sleep(2)
        (group / "cgroup.procs").write_text(str(rack.pid("r0-memdisk0")))
        limit_reads(group, rack, None if CONTROL else 100)

        def lost():
            return [it["name"] for it in rack.rows("regions") if it["state"] == "lost"]

        rack.kill("r0-mem0")
        wait(lambda: lost() or any(it["event"] == "rebuilt" for it in rack.events()), 28, 0.5)
        limit_reads(group, rack, None)
        deaths = [it["cause"] for it in rack.events() if it["event"] == "declared"]
        return lost(), f"lost regions: {lost()}; deaths: {deaths}"


main(test)
