#!/usr/bin/env python3
# id: shmem-5
"""Parent and child both call shmctl(IPC_RMID). The tracer waits for its own lease, and the whole task stalls for 45 s.
CONTROL=1 leaves out the second call."""

from regressions.shmem.area import scene

scene("marked-twice", "the second IPC_RMID stalled the task", runs=1, timeout=90, may_be_ended=False)
