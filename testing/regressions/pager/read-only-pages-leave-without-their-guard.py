#!/usr/bin/env python3
"""Only `RLIMIT_DATA` keeps the eviction of read-only pages from taking a writable mapping that has just replaced them. Such
pages are still evicted on a kernel with `ignore_rlimit_data`. That setting is a mock, which CONTROL=1 leaves out."""

import sys
from pathlib import Path

from harness import CONTROL, PagingRack, SetUpFailed, finish, main

SETTING = "/sys/module/kernel/parameters/ignore_rlimit_data"
PROGRAM = """
import ctypes, mmap
c, size = ctypes.CDLL(None), 1 << 20
memory = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
memory.write(b"x" * size)
start, present = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(memory))), (ctypes.c_char * 256)()
assert c.mprotect(start, size, mmap.PROT_READ) == 0
for _ in range(4):
    b"y" * (48 << 20)
assert c.mincore(start, size, present) == 0
print(present.raw.count(0))
"""


def test():
    with PagingRack() as rack:
        def evicted(setting):
            Path(rack.root, "setting").write_text(setting)
            rack.wrapper = ["unshare", "-m", "sh", "-c", f'mount --bind setting {SETTING} && exec "$@"', "sh"]
            status, output = finish(rack.run("16MiB", sys.executable, "-c", PROGRAM), 60)
            if status != 0:
                raise SetUpFailed(output)
            return int(output)

        if not evicted("N\n"):
            raise SetUpFailed("no read-only page is evicted anyway")
        count = 0 if CONTROL else evicted("Y\n")
    return count > 0, f"{count} read-only pages were evicted"


main(test)
