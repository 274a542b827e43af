#!/usr/bin/env python3
# id: shmem-15
"""Under an ordinary user's run, the child of a process that forbids inspection spins for ever on any untouched page of shared memory.
CONTROL=1 leaves out prctl(PR_SET_DUMPABLE, 0). The binary and the temporary folder must be open to the user nobody."""

from harness import NOBODY
from regressions.shmem.area import scene

scene("hidden-fork", "the child hung", runs=2, may_be_ended=False, user=NOBODY)
