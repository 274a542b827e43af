#!/usr/bin/env python3
# id: shmem-21
"""While eviction is stopped for a direct read that could be lost, a task whose shared memory reaches the cap hangs in place of passing the cap.
CONTROL=1 fills private memory."""

from regressions.shmem.area import scene

scene("inhibited", "the task hung", runs=2, timeout=20, may_be_ended=False)
