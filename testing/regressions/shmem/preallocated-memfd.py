#!/usr/bin/env python3
# id: shmem-10
"""A closed memfd that was sized with fallocate is neither paged nor counted: 256 MiB stay local under a cap of 16, and nothing says so.
CONTROL=1 sizes it with ftruncate."""

import re

from shmem_helper import CONTROL, Rack, verdict

with Rack() as rack:
    code, out = rack.run(
        [rack.build("shmem-scenes.c"), "preallocated", "control" if CONTROL else "trigger"], options=["--summary"]
    )
print(out)
local = re.search(r"^(\d+) MiB local", out, re.MULTILINE)
if code or not local:
    verdict(2, f"status {code}")
verdict(int(int(local[1]) > 64 and "stays local" not in out), f"{local[1]} MiB were local under a cap of 16 MiB")
