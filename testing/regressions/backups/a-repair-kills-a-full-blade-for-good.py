# id: backup-17 at 0ef09670
"""A blade with a full disk outlives the repair of corrupt pages, can start again, and leaves room for other files.

A volume has seven snapshots. Another volume fills one blade's disk, and 4 MiB of the shared pages there go bad. The mirror is sound.
The operator runs `scrub`, and starts the blade if it has exited.
CONTROL=1 takes no snapshots.
"""

import os
import shutil
import time

from harness import CONTROL, MIB, need
from harness.disks import write
from regressions.storage.area import fill, main_with_rack

BLADE = "r0-disk0"


def test(rack):
    def free():
        return shutil.disk_usage(rack.folder(BLADE)).free // MIB

    rack.up(disks=lambda part: part == BLADE and rack.own_disk(part, 128))
    rack("volume", "create", "v", "--size", "16MiB")
    handle = rack.open("v")
    fill(handle, 0, 2048)
    handle.flush()
    for day in range(0 if CONTROL else 7):
        rack("volume", "snapshot", f"v@{day}")
    rack("volume", "create", "w", "--size", "1GiB")
    other = rack.open("w")
    need(not all(write(other, b"x" * MIB, at * MIB) for at in range(128)), "the disk did not fill")
    other.flush()

    with open(rack.folder(BLADE) / "pages", "r+b", buffering=0) as file:
        for offset in rack.find(BLADE, b"PAGE")[:1024]:
            os.pwrite(file.fileno(), b"bad", offset + 100)
        os.fsync(file.fileno())
    before, scrub, exits = free(), rack.attempt("scrub", timeout=40), 0
    for _ in range(3):
        time.sleep(3)
        if not rack.pid(BLADE):
            exits += 1
            rack.attempt("start", BLADE)
    return exits, (
        f"the blade has exited {exits} times in 3; room for other files: {before} MiB before, {free()} after; "
        f"the undamaged volume is {rack.volume('w')['state']}; scrub exits with {scrub.returncode}: {scrub.stdout.splitlines()[-1:]}"
    )


main_with_rack(test, 110)
