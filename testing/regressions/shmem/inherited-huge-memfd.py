#!/usr/bin/env python3
# id: shmem-2b
"""A memfd that got huge pages (MADV_COLLAPSE) before the task inherited it is paged, and every evicted page comes back as zeros.
CONTROL=1 leaves out the madvise."""

import array
import ctypes
import errno
import mmap
import os
import time

from harness import CONTROL, SetUpFailed, need, verdict
from regressions.shmem.area import SharingRack

N, MADV_COLLAPSE, codes = 64 << 20, 25, []
contents = array.array("Q", range((1 << 40) + 1, (1 << 40) + 1 + N // 8)).tobytes()
with SharingRack() as rack:
    program = rack.build("shmem-scenes.c")
    for _ in range(3):
        fd = os.memfd_create("data")
        os.ftruncate(fd, N)
        libc = ctypes.CDLL(None, use_errno=True)
        libc.mmap.restype = ctypes.c_void_p
        at = ctypes.c_void_p(
            libc.mmap(ctypes.c_void_p(0x2000_0000_0000), ctypes.c_size_t(N), 3, mmap.MAP_SHARED, fd, ctypes.c_long(0))
        )
        ctypes.memmove(at, contents, N)
        # A busy host may have no huge page at hand. Each try keeps those that it got.
        end = time.monotonic() + 30
        while not CONTROL and libc.madvise(at, ctypes.c_size_t(N), MADV_COLLAPSE):
            if ctypes.get_errno() not in (errno.ENOMEM, errno.EAGAIN) or time.monotonic() > end:
                raise SetUpFailed("MADV_COLLAPSE: " + os.strerror(ctypes.get_errno()))
            time.sleep(0.1)
        libc.munmap(at, ctypes.c_size_t(N))
        rack.env["MEMFD"] = str(fd)
        run = rack.run("16MiB", program, "inherited", "trigger", pass_fds=[fd])
        os.close(fd)
        print(run.communicate(timeout=60)[0].strip())
        codes.append(run.returncode)
if 1 in codes:
    verdict(True, f"the memfd lost its contents in {codes.count(1)} of 3 runs")
need(set(codes) <= {0, 123}, f"statuses {codes}")
verdict(False, "the memfd kept its contents")
