"""`scrub` reads its repairs back, so after it has succeeded one crash loses nothing.

A disk-memory blade's disk takes writes, and fails every read. MODE=sector has only one block that stays unreadable.
CONTROL=1 leaves the disk sound.
"""
# id: disk-3 at 27a980e6
# variants: MODE=sector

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
