"""`scrub` durably repairs bad pages, and exits with 1 if copies cannot be read (docs/operations.md, O61).

A disk-memory blade's disk takes writes, and fails every read. `scrub` says that it has repaired every page, and exits with 0, as often
as it is run. The blade stays `live`, and the region `healthy`, though a sound disk-memory blade is spare. The DRAM blade's crash then
loses every page. A storage blade on such a disk exits, and is rebuilt.

Cause (read): `SwapFile::read` (crates/host/memory/src/disk/file.rs:160) turns any error into one corrupt page, and never stops the
blade. The repair goes to the same slot (disk/mod.rs:74), and `scrub_answered` (crates/core/switch/src/group/scrub.rs:118) counts it
when it is queued. Nothing reads it back.

CONTROL=1 leaves the disk sound. MODE=sector has only one block that stays unreadable.
"""
# id: disk-3 at 27a980e6
# expected to fail: `scrub` says "repaired: 1024" and exits with 0, each time. One crash then loses every page.
# loss: lost data

import time

from bad_disks import EVERYTHING, LEAN, DiskRack, fill, lost
from harness import CONTROL, MODE, main, own_mounts, say, wait
from harness.disks import connect

DISK, PAGES = "r0-memdisk0", 1024


def test():
    with DiskRack("--memory", 2, "--disk-memory", 2, "--storage", 0) as rack:
        rack.give_disks(DISK)
        rack.spec(LEAN)
        rack("region", "create", "r", "--size", "8MiB", "--fate", "lean", "--on", f"r0-mem0,{DISK}")
        disk = connect(rack.export("r")[0])
        fill(disk, PAGES)
        time.sleep(1)
        if not CONTROL:
            rack.tell(DISK, "reads 100 101" if MODE == "sector" else f"reads {EVERYTHING}")
        for _ in range(2):
            scrub = rack.attempt("scrub")
            say(scrub.returncode, scrub.stdout.splitlines()[-1:])
            time.sleep(3)
        wait(lambda: rack.region("r")["state"] == "healthy", 20)
        state = rack.region("r")["state"]
        rack.kill("r0-mem0")
        gone = lost(disk, PAGES)
        sentence = f"`scrub` exited with {scrub.returncode} and the region was {state}; one blade's crash then lost {gone} of {PAGES} pages"
        return gone and not scrub.returncode, sentence


own_mounts()
main(test)
