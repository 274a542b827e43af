#!/usr/bin/env python3
# id: shmem-17
"""After shared memory's file has been grown through /proc/self/map_files, a thread spins for ever on any page of the new part.
CONTROL=1 maps too little to be paged."""

from regressions.shmem.area import scene

scene("grown", "the child hung", runs=2, may_be_ended=False)
