"""`restart` refuses a step that would lose a page (docs/cluster.md, O6). A flush survives one storage blade's crash, and service
resumes by itself after one failure (promises 2 and 10).

A rack has two storage blades. The disk of r0-disk0 takes writes, and fails every read. Nothing has read it yet, so the volume is
`healthy`. The operator restarts r0-disk1 while a client writes and flushes. Those flushes reach only the bad disk, whose blade exits
when the catch-up reads it. The volume is `unavailable`, and `volume choose`, the only way on, loses the flushed writes.

Cause (read): as with a disk-memory blade, `hand_over` (crates/fatewire/src/launch/restart.rs:172) goes on after a refused drain, and
nothing reads the copy that is about to be the only one.

CONTROL=1 leaves the disk sound.
"""
# id: disk-10 at 27a980e6
# expected to fail: `restart` of the good storage blade makes a volume `unavailable`. `volume choose` then loses 6 to 11 flushed writes.
# loss: lost data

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
