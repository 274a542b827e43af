#!/usr/bin/env python3
# id: shmem-2
"""A System V segment that got MADV_COLLAPSE before IPC_RMID is paged, and every evicted page comes back as zeros.
CONTROL=1 leaves out the madvise."""

from regressions.shmem.area import scene

scene("collapse", "the segment lost its contents")
