"""`restart` of one of two storage blades loses no flush while the other's disk takes writes and fails every read.

Nothing has read that disk yet, so the volume is `healthy`. CONTROL=1 leaves the disk sound.
"""
# id: disk-10 at 27a980e6

import subprocess
import time

from bad_disks import EVERYTHING, DiskRack, fill, lost, page
from harness import CONTROL, PAGE, main, own_mounts, wait
from harness.disks import connect, read, write

PAGES = 2048


def test():
    with DiskRack("--memory", 2, "--storage", 2) as rack:
        rack.give_disks("r0-disk0")
        rack("volume", "create", "v", "--size", "16MiB")
        uri = rack.export("v")[0]
        disk = connect(uri)
        fill(disk, PAGES)
        disk.flush()
        rack.drop_cache("r0-disk0")
        if not CONTROL:
            rack.tell("r0-disk0", f"reads {EVERYTHING}")
        restart = rack.launch(*rack.argv("restart", "r0-disk1"), stderr=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
        flushed = 0
        while restart.poll() is None and flushed < PAGES and write(disk, page(flushed, 1), flushed * PAGE, 10, flush=True):
            flushed += 1
            time.sleep(0.002)
        serves = wait(lambda: read(connect(uri), PAGE, (PAGES - 1) * PAGE, 2), 10)
        state = rack.volume("v")["state"]
        if not serves:
            rack("volume", "choose", "v", "r0-disk1")
            uri = rack.export("v", "--name", "again", "--socket", rack.path("again.nbd"))[0]
        gone = lost(connect(uri), flushed, lambda number: page(number, 1))
        return gone or not serves, f"the volume was {state}, and {gone} of {flushed} flushed writes are lost"


own_mounts()
main(test)
