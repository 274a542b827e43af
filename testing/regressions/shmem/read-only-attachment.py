#!/usr/bin/env python3
# id: shmem-9
"""An emulated shmat with SHM_RDONLY allows mprotect(PROT_WRITE) and MADV_REMOVE, which erases the segment.
CONTROL=1 attaches before IPC_RMID."""

from regressions.shmem.area import scene

scene("read-only", "a read-only attachment erased the segment")
