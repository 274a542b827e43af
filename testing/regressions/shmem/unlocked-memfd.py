#!/usr/bin/env python3
# id: shmem-13, K4
"""K4: after flock(LOCK_UN), a memfd whose descriptor waits in a socket is paged, and read gives zeros.
CONTROL=1 leaves out the flock calls."""

from regressions.shmem.area import scene

scene("unlocked", "read gave zeros")
