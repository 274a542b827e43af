#!/usr/bin/env python3
# id: shmem-14
"""A child that exits while its O_DIRECT descriptor is being scanned is taken for a user of a network file system. If the task has used AIO,
it then never evicts again. The temporary folder must be on ext4, xfs, btrfs or the like. CONTROL=1 leaves out O_DIRECT."""

import re

from harness import CONTROL, SetUpFailed, finish, verdict
from regressions.shmem.area import SharingRack

with SharingRack() as rack:
    code, out = finish(
        rack.run("16MiB", rack.build("shmem-scenes.c"), "false-alarm", "control" if CONTROL else "trigger"), 100
    )
print(out)
local = re.search(r"^(\d+) MiB local", out, re.MULTILINE)
if code or not local:
    raise SetUpFailed(f"status {code}")
verdict(int(local[1]) > 64, f"{local[1]} MiB were local under a cap of 16 MiB")
