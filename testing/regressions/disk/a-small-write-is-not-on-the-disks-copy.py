"""An acknowledged write is on every live copy, and survives one memory blade's crash (promise 1), also with `second_copy = "disk"`.

A disk-memory blade's disk fails its reads for a moment, and then works again with all its data. Meanwhile a client writes 512 bytes
into each of 256 pages, and each write is acknowledged. The blade could not read those pages, so it threw them away, and confirmed the
writes all the same. It logs nothing, no repair starts, and the region stays `healthy`. Ten seconds later, with every disk sound, the
DRAM blade's crash loses the 256 pages, with what they held before.

Cause (read): `Replica::write` (crates/core/blade/src/replica.rs:338) commits `Edit::Poison` and answers as for any write, so the switch
never learns that a repair is due. `SwapFile::read` (crates/host/memory/src/disk/file.rs:160) takes one failed read for damage.

CONTROL=1 leaves the disk sound. MODE=whole writes whole pages during the same fault, and loses nothing.
MODE=restart has a planned `restart` in place of the crash.
"""
# id: disk-2 at 27a980e6
# expected to fail: Acknowledged 512-byte writes erase 256 pages of the disk's copy, under `healthy`. One blade's crash or `restart` loses them.
# loss: lost data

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
