#!/usr/bin/env python3
# id: shmem-1
# one way: it is long, and its shared memory has it traced either way
"""A fork by clone3 does not wait for evictions of shared memory, so the child's mapping is not write-protected.
An O_DIRECT read or a process_vm_writev of the child's then returns success, and its data is lost. CONTROL=1 forks with clone.
The temporary folder must allow O_DIRECT."""

from shmem_helper import CONTROL, Rack, verdict

with Rack() as rack:
    program, codes = rack.build("shmem-clone3.c"), []
    for how in ("direct", "writev"):
        code, out = rack.run(
            [program, "clone" if CONTROL else "clone3", how, "40", "40", rack.tmp + "/file"], local="40MiB", timeout=90
        )
        print(how, code, out.strip())
        codes.append(code)
if 1 in codes:
    verdict(1, "a completed write to shared memory was lost")
verdict(0, "no write was lost") if set(codes) <= {0, 123} else verdict(2, f"statuses {codes}")
