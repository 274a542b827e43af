#!/usr/bin/env python3
# id: shmem-16
# one way: it is long, and its shared memory has it traced either way
"""A process that is killed during MADV_REMOVE leaves the range half removed for the others: local pages are zeros, remote ones keep their contents.
CONTROL=1 leaves out the kill."""

from regressions.shmem.area import scene

scene("killed-removal", "a removal was half applied", runs=2, timeout=90)
