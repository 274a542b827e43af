"""Writes of 512 bytes while a disk-memory blade's disk fails its reads leave every page with two copies.

Ten seconds later the DRAM blade crashes, or with MODE=restart is restarted. MODE=whole writes whole pages. CONTROL=1 leaves the disk sound.
"""
# variants: MODE=restart
# id: disk-2 at 27a980e6

import time

from bad_disks import EVERYTHING, LEAN, DiskRack, fill, lost, page
from harness import CONTROL, MODE, PAGE, main, own_mounts, wait
from harness.disks import connect

DISK, PAGES = "r0-memdisk0", 256


def changed(number):
    return b"n" * 512 + page(number)[512:]


def test():
    with DiskRack("--memory", 2, "--disk-memory", 2, "--storage", 0) as rack:
        rack.give_disks(DISK)
        rack.spec(LEAN)
        rack("region", "create", "r", "--size", "8MiB", "--fate", "lean", "--on", f"r0-mem0,{DISK}")
        rack("region", "create", "ordinary", "--size", "1MiB")
        disk = connect(rack.export("r")[0])
        fill(disk, PAGES)
        time.sleep(1)
        began = time.monotonic()
        if not CONTROL:
            rack.tell(DISK, f"reads {EVERYTHING}")
        for number in range(PAGES):
            disk.pwrite(changed(number)[: PAGE if MODE == "whole" else 512], number * PAGE)
        rack.tell(DISK, "reads 0 0")
        fault = time.monotonic() - began
        time.sleep(10)
        wait(lambda: rack.region("r")["state"] == "healthy", 20)
        state = rack.region("r")["state"]
        rack.attempt("restart", "r0-mem0") if MODE == "restart" else rack.kill("r0-mem0")
        gone = lost(disk, PAGES, changed)
        return gone, f"10 s after a fault of {fault:.2f} s the region was {state}; without r0-mem0, {gone} of {PAGES} pages cannot be read"


own_mounts()
main(test)
