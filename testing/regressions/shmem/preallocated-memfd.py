#!/usr/bin/env python3
# id: shmem-10
"""A closed memfd that was sized with fallocate is neither paged nor counted: 256 MiB stay local under a cap of 16, and nothing says so.
CONTROL=1 sizes it with ftruncate."""

import re

from harness import CONTROL, SetUpFailed, finish, verdict
from regressions.shmem.area import SharingRack

with SharingRack() as rack:
    code, out = finish(
        rack.run(
            "16MiB",
            rack.build("shmem-scenes.c"),
            "preallocated",
            "control" if CONTROL else "trigger",
            options=["--summary"],
        ),
        60,
    )
print(out)
local = re.search(r"^(\d+) MiB local", out, re.MULTILINE)
if code or not local:
    raise SetUpFailed(f"status {code}")
verdict(int(local[1]) > 64 and "stays local" not in out, f"{local[1]} MiB were local under a cap of 16 MiB")
