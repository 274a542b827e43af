#!/usr/bin/env python3
# id: shmem-18
"""A process that attaches a paged segment a second time is left with write protection on its first attachment.
When it exits, the kernel cannot release its robust mutexes. CONTROL=1 leaves out the second attachment."""

from regressions.shmem.area import scene

scene("robust", "robust mutexes were never released", runs=2, may_be_ended=False)
