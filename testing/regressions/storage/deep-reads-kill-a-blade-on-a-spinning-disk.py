"""A storage blade whose disk keeps serving reads is not declared dead, however many clients have queued.

Both disks do 60 reads a second, and the volume is not in the page cache. Eight connections each ask for 256 scattered pages at once.
CONTROL=1 has the same disks, and each connection asks for 16.
"""

import os
import random

import nbd
from harness import CONTROL, MIB, PAGE, Rack, cgroup, main, need, sh, wait
from harness.disks import connect

BLADES, SIZE, DEPTH = ("r0-disk0", "r0-disk1"), 256 * MIB, 16 if CONTROL else 256


def limit_reads(group, rack, blade):
    device = os.stat(rack.dir).st_dev
    block = f"/sys/dev/block/{os.major(device)}:{os.minor(device)}"
    need(os.path.exists(block), "the scratch folder is on no block device")
    disk = sh("cat", f"{block}/../dev" if os.path.exists(f"{block}/partition") else f"{block}/dev").stdout.strip()
    if (group / "io.max").exists():
        (group / "io.max").write_text(f"{disk} riops=60")
    else:
        (group / "blkio.throttle.read_iops_device").write_text(f"{disk} 60")
    (group / "cgroup.procs").write_text(str(rack.pid(blade)))


def test():
    shape = "--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1
    with cgroup("blkio") as first, cgroup("blkio") as second, Rack(*shape) as rack:
        rack("volume", "create", "data", "--size", SIZE)
        uri = rack.export("data")[0]
        disks = [connect(uri) for _ in range(8)]
        for offset in range(0, SIZE, 4 * MIB):
            disks[0].pwrite(b"x" * 4 * MIB, offset)
        disks[0].flush()
        for group, blade in zip((first, second), BLADES):
            with open(rack.folder(blade) / "pages") as pages:
                os.posix_fadvise(pages.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            limit_reads(group, rack, blade)
        for nth, page in enumerate(random.Random(1).sample(range(0, SIZE, 4 * PAGE), DEPTH * len(disks))):
            disks[nth % len(disks)].aio_pread(nbd.Buffer(PAGE), page, completion=lambda _: 1)

        def deaths():
            return [it["cause"] for it in rack.events() if it["event"] == "declared"]

        def unanswered():
            for disk in disks:
                while disk.aio_in_flight() and disk.poll(0):
                    pass
            return sum(disk.aio_in_flight() for disk in disks)

        wait(lambda: not unanswered() or deaths(), 45, 0.5)
        dead, left = deaths(), unanswered()
        for group in first, second:
            for limit, none in ("io.max", "riops=max"), ("blkio.throttle.read_iops_device", "0"):
                if (group / limit).exists():
                    (group / limit).write_text(f"{(group / limit).read_text().split()[0]} {none}")
        return dead, f"{left} of {DEPTH * len(disks)} reads have no answer; deaths: {dead}"


main(test)
