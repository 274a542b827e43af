"""Deleting one old snapshot does not stall other tenants' volumes, or get a storage blade declared dead.

A database of 8 GiB changes one page in each 2 MiB between snapshots, and keeps 60 of them. The oldest is deleted while another tenant
writes and flushes. The disks make 3,000 reads a second, unless FAST=1, and the old snapshots are not in the page cache.
CONTROL=1 deletes the same snapshot while it is the only one.
"""
# id: size-1 at 27a980e6

import os
import threading
import time

import nbd
from harness import CONTROL, MIB, PAGE, Rack, cgroup, main, need, say, sh
from harness.disks import connect, timed

SNAPSHOTS, LEAVES = int(os.environ.get("SNAPSHOTS", "60")), int(os.environ.get("LEAVES", "4096"))
BLADES = "r0-disk0", "r0-disk1"


def change(disk, number):
    buffer = nbd.Buffer.from_bytearray(bytearray(b"%04d" % number * (PAGE // 4)))
    for leaf in range(LEAVES):
        disk.aio_pwrite(buffer, leaf * 2 * MIB, completion=lambda _: 1)
        while disk.aio_in_flight() > 128:
            disk.poll(-1)
    while disk.aio_in_flight():
        disk.poll(-1)
    disk.flush()


def limit_reads(group, rack, blade):
    device = os.stat(rack.dir).st_dev
    block = f"/sys/dev/block/{os.major(device)}:{os.minor(device)}"
    need(os.path.exists(block), "the scratch folder is on no block device")
    disk = sh("cat", f"{block}/../dev" if os.path.exists(f"{block}/partition") else f"{block}/dev").stdout.strip()
    if (group / "io.max").exists():
        (group / "io.max").write_text(f"{disk} riops=3000 rbps={125 * MIB}")
    else:
        (group / "blkio.throttle.read_iops_device").write_text(f"{disk} 3000")
        (group / "blkio.throttle.read_bps_device").write_text(f"{disk} {125 * MIB}")
    (group / "cgroup.procs").write_text(str(rack.pid(blade)))


def test():
    shape = "--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2
    with cgroup("blkio") as first, cgroup("blkio") as second, Rack(*shape) as rack:
        rack("volume", "create", "db", "--size", f"{2 * LEAVES}MiB")
        rack("volume", "create", "other", "--size", "8MiB", "--tenant", "bob")
        disk, other = connect(rack.export("db")[0]), connect(rack.export("other", "--tenant", "bob")[0])
        for number in range(SNAPSHOTS):
            change(disk, number)
            if number == 0 or not CONTROL:
                rack("volume", "snapshot", f"db@{number}")
        change(disk, SNAPSHOTS)
        for group, blade in zip((first, second), BLADES):
            with open(rack.folder(blade) / "pages") as pages:
                os.posix_fadvise(pages.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            if not os.environ.get("FAST"):
                limit_reads(group, rack, blade)

        waits, is_over = [], threading.Event()

        def bystand():
            while not is_over.is_set() and not (waits and waits[-1][1]):
                waits.append(timed(lambda: (other.pwrite(b"b" * PAGE, 0), other.flush())))

        bystander = threading.Thread(target=bystand)
        bystander.start()
        say("deleting the oldest snapshot")
        rack("volume", "delete", "db@0")
        time.sleep(5)
        is_over.set()
        bystander.join()
        time.sleep(1)
        deaths = [it["cause"] for it in rack.events() if it["event"] == "declared"]
        longest = max(seconds for seconds, _ in waits)
        sentence = f"the other tenant's longest write took {longest:.1f} s; its error: {waits[-1][1]}; deaths: {deaths}"
        return longest > 5 or deaths or waits[-1][1], sentence


main(test)
