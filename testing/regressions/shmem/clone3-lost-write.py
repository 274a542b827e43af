#!/usr/bin/env python3
# id: shmem-1
# one way: it is long, and its shared memory has it traced either way
"""A fork by clone3 does not wait for evictions of shared memory, so the child's mapping is not write-protected.
An O_DIRECT read or a process_vm_writev of the child's then returns success, and its data is lost. CONTROL=1 forks with clone.
The temporary folder must allow O_DIRECT."""

from harness import CONTROL, finish, need, verdict
from regressions.shmem.area import SharingRack

with SharingRack() as rack:
    program, codes = rack.build("shmem-clone3.c"), []
    for how in ("direct", "writev"):
        code, out = finish(
            rack.run("40MiB", program, "clone" if CONTROL else "clone3", how, "40", "40", rack.path("file")), 90
        )
        print(how, code, out.strip())
        codes.append(code)
if 1 in codes:
    verdict(True, "a completed write to shared memory was lost")
need(set(codes) <= {0, 123}, f"statuses {codes}")
verdict(False, "no write was lost")
