# id: backup-15 at 0ef09670
"""A rack whose volumes can all be read can be saved.

One tenant fills the smaller of four disks. Its volume is healthy and has a mirror with room, and the other tenant's volume is on
two other blades.
CONTROL=1 stops writing before the disk is full.
"""

import os

from harness import CONTROL, MIB, need
from harness.disks import write
from regressions.storage.area import main_with_rack


def test(rack):
    rack.up(storage=4, disks=lambda part: part == "r0-disk0" and rack.own_disk(part, 96))
    rack("volume", "create", "ledger", "--size", "16MiB", "--on", "r0-disk2,r0-disk3", "--tenant", "ann")
    rack("volume", "create", "logs", "--size", "1GiB", "--on", "r0-disk0,r0-disk1")
    handle = rack.open("logs")
    fits = all(write(handle, b"x" * MIB, at * MIB) for at in range(16 if CONTROL else 96))
    need(fits == bool(CONTROL), "the disk did not fill as planned")
    handle.flush()
    done = rack.attempt("backup", rack.path("saved"), timeout=70)
    is_saved = os.path.exists(rack.path("saved/manifest"))
    return not is_saved, f"backup exits with {done.returncode}: {(done.stderr or done.stdout).strip()}; it saved anything: {is_saved}"


main_with_rack(test, 110)
