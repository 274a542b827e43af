#!/usr/bin/env python3
# id: guest-4
# variants: MODE=filled
"""A program unmaps one page in the middle of a marked System V segment, and detaches the segment. `shmdt` succeeds, and
all that lies beyond the hole stays mapped. With CONTROL=1 there is no hole.

With MODE=filled the first page is unmapped too, and the program has mapped a page of its own in the hole, which must stay."""

import os
import sys

from harness import CONTROL, PagingRack, SetUpFailed, finish, main

IS_FILLED = os.environ.get("MODE") == "filled" and not CONTROL
PROGRAM = f"""
import ctypes
c = ctypes.CDLL(None)
c.shmat.restype = ctypes.c_void_p
segment = c.shmget(0, 1 << 20, 0o600)
start = c.shmat(segment, None, 0)
assert c.shmctl(segment, 0, None) == 0
assert {CONTROL} or c.munmap(ctypes.c_void_p(start + 8192), 4096) == 0
if {IS_FILLED}:
    assert c.munmap(ctypes.c_void_p(start), 4096) == 0
    READ_WRITE, PRIVATE_FIXED_ANONYMOUS = 3, 0x32
    assert c.mmap(ctypes.c_void_p(start + 8192), 4096, READ_WRITE, PRIVATE_FIXED_ANONYMOUS, -1, ctypes.c_long(0)) != -1
detached = c.shmdt(ctypes.c_void_p(start))
if {IS_FILLED}:
    ctypes.memset(start + 8192, 1, 4096)
print("mapped" if detached != 0 or "/SYSV" in open("/proc/self/maps").read() else "gone")
"""


def test():
    with PagingRack() as rack:
        native, paged = (finish(rack.run(cap, sys.executable, "-c", PROGRAM), 60) for cap in (None, "32MiB"))
    if native != (0, "gone") or paged[0] != 0:
        raise SetUpFailed(f"natively {native}, and under run {paged}")
    return "mapped" in paged[1], f"after shmdt, the segment is {paged[1]}"


main(test)
