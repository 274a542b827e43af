# id: backup-14 at 0ef09670
"""A snapshot on a nearly full disk is made or refused, and an order that waits does not flood the controller.

One blade's disk still takes new writes, but has less room than the index that 2,500 scattered writes have changed.
CONTROL=1 gives that blade a larger disk.
"""

import re
import shutil
import time

from harness import CONTROL, MIB, PAGE, need
from harness.disks import write
from regressions.storage.area import fill, main_with_rack, page


def test(rack):
    def commands():
        return max(map(int, re.findall(r"applied (\d+)", rack("controller", "list"))))

    rack.up(disks=lambda part: rack.own_disk(part, 160 if part == "r0-disk0" and not CONTROL else 400))
    rack("volume", "create", "v", "--size", "16GiB")
    handle, end = rack.open("v"), 0
    while shutil.disk_usage(rack.folder("r0-disk0")).free > 52 * MIB and end * PAGE < 120 * MIB:
        fill(handle, end, 256)
        end += 256
    for number in range(2500):
        handle.pwrite(page(number), (200 + number) * 2 * MIB)
    handle.flush()

    done = rack.attempt("volume", "snapshot", "v@now", timeout=20)
    before = commands()
    time.sleep(5)
    rate = (commands() - before) // 5
    if done.returncode == 124:
        need(write(handle, page(0), end * PAGE, flush=True), "the disk is full, and not just nearly")
    return done.returncode == 124 or rate > 50, (
        f"the snapshot gives {(done.stderr or done.stdout).strip()!r}; afterwards the idle rack commits {rate} commands a second, "
        f"and says {rack('status').splitlines()[0]!r}"
    )


main_with_rack(test, 110)
