#!/usr/bin/env python3
# id: shmem-6
"""A child that has inherited an attachment calls shmat again after its parent's IPC_RMID, and the task is ended.
CONTROL=1 detaches first."""

from regressions.shmem.area import scene

scene("attach-again", "the task was ended", may_be_ended=False)
