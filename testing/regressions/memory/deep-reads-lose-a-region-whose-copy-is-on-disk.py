"""A region with `second_copy = "disk"` survives the crash of its DRAM blade, however many reads then go to the disk.

The disk-memory blade's disk is sound, and does 100 reads a second. A spread region's DRAM blade is killed while 32 connections each
ask for 256 scattered pages. CONTROL=1 has the same disk and the same kill, and each connection asks for 4.
"""

import os
import random
import time

import nbd
from harness import CONTROL, MIB, PAGE, Rack, cgroup, main, need, sh, wait
from harness.disks import connect

SIZE, DEPTH = 256 * MIB, 4 if CONTROL else 256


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
    shape = "--processors", 1, "--memory", 2, "--disk-memory", 1, "--storage", 0, "--pipelines", 2
    with cgroup("blkio") as group, Rack(*shape) as rack:
        rack.spec('[class.lean]\nextends = "mirrored"\nsecond_copy = "disk"\n')
        rack("region", "create", "data", "--size", SIZE, "--fate", "lean", "--spread", "--on", "r0-mem0")
        uri = rack.export("data")[0]
        disks = [connect(uri) for _ in range(32)]
        for offset in range(0, SIZE, 4 * MIB):
            disks[0].pwrite(b"x" * 4 * MIB, offset)
        # The blade drops its cache by itself.
        time.sleep(2)
        (group / "cgroup.procs").write_text(str(rack.pid("r0-memdisk0")))
        limit_reads(group, rack, 100)

        rack.kill("r0-mem0")
        for nth, page in enumerate(random.Random(1).sample(range(0, SIZE, 4 * PAGE), DEPTH * len(disks))):
            disks[nth % len(disks)].aio_pread(nbd.Buffer(PAGE), page, completion=lambda _: 1)

        def is_over():
            for disk in disks:
                while disk.aio_in_flight() and disk.poll(0):
                    pass
            return not any(disk.aio_in_flight() for disk in disks)

        wait(lambda: rack.region("data")["state"] == "lost" or is_over(), 50, 0.5)
        limit_reads(group, rack, None)
        region = rack.region("data")
        deaths = [it["cause"] for it in rack.events() if it["event"] == "declared"]
        return region["state"] == "lost", f"the region is {region['state']}; deaths: {deaths}"


main(test)
